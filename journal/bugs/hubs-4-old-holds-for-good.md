# hubs-4: an answer of `old` deletes live rows that a later restore brings back

## Who found it

An independent tester of recent fixes. Release 0.4.0 has it too. This bug is open.

## What was seen

Too old a backup of a service was restored, and the operator rightly called Ann's rows old. The right backup, from before the raise to `fenced`, was then restored. The hub deleted her live row unasked.

## Cause

`ReopenedRows` ties only an answer of `new` to one incarnation. Tying `old` to one too has not been tried.

## Test

The hub's `SweeperTest.anAnswerOfOldDoesNotReachRowsThatALaterRestoreBrings` is expected to fail.
