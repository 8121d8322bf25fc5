# hubs-4: an answer of `old` deleted live rows that a later restore brought back

Found by an independent tester of recent fixes. Release 0.4.0 has it too.

Too old a backup of a service was restored, and the operator rightly called Ann's rows old. The right backup, from before the raise to `fenced`, was then restored. The hub deleted her live row unasked.

**Cause.** `ReopenedRows` tied only an answer of `new` to the data that the operator saw. The gate also told writers that such rows were old, and buckets had the same fault.

**Fix.** From level 5, either answer holds for one incarnation and one use. A hub asks the authority just before it deletes, so a correction or a new hold stops it too. The gate calls such rows undated whatever was answered.

**Cost.** After a restore the operator answers again, through the brakes. A library of 0.4.0 can no longer write a subject whose rows were called old.

**What failed.** Reusing the question that precedes keeping rows would have let a hub with stale orders delete on an answer of `new`.

**Tests.** `SweeperTest.anAnswerOfOldDoesNotReachRowsThatALaterRestoreBrings`, `TestimonyTest.anAnswerOfOldHoldsForOneIncarnationAndOneUse`, `ObjectSweeperTest` and `ReopenedSubjectsTest`. `ServiceTest` had required the unasked deletion, and now requires the question first.
