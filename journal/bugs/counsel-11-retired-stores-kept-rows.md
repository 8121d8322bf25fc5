# counsel-11: a retired store's kept rows count as none

**Found** by an independent tester of holds and proof. The status, the report and the webhook said complete, and the certificate said settled, with a date on which nothing would delete the row.

**Cause.** `Remainders` left retired stores out, and `Certifier` did not.

**Fix.** Both list the rows, with no date. See [one state](../one-state.md).

**Test.** `AgreeingViewsTest.everyViewAgrees`, and `StandingTest`.

**Cost.** Such an erasure stays settled for good.
