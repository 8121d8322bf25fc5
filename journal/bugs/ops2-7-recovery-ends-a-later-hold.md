# ops2-7: a recovery ended a hold because of an erasure that came before it

## Found by

An independent tester of the recovery's fixes.

## How it showed

A lost store's log had ann erased and reopened. A restored authority held her, with a request waiting. When the store returned and the
authority was recovered again, the hold was gone and the request showed as complete, while her rows were served.

## Cause

Any recovered tombstone was taken to show that the subject's holds had ended.

## Fix

Holds are judged once the log is merged. One ends only if the subject is left erased, or if a history ended it and then erased them.
Otherwise it stands with its request, and the recovery says so.

## Test

`RebuildTest.anErasureAndReopeningThatMayBeOlderEndNoHoldAndAnswerNoRequest`, and `RandomSourcesTest`, which now expects such holds.

## Cost

An old backup's hold and request return for a subject who has since been erased and reopened. The operator must cancel the request
before lifting the hold.
