# A shard that knew of a lost write served the older value

## Found by

An independent tester who ran the suspicions from a reading of the code.

## How it showed

An only copy's disk and spool went back by one confirmed write. It raised `writes_lost`, and answered a read with the older balance.

## Cause

A copy compared its log with the members' marks only after it had begun to serve, and then only raised an alert.

## Fix

See [a sure loss stops the shard](../a-sure-loss-stops-the-shard.md).

## Cost

A copy's start waits for one more round with the members. A shard that used to serve with an alert now waits for an operator.

## Test

`DiskIdentityTest.theMembersKeepACopyOutWhoseSpoolWentBackWithItsLog` and `aMemberThatAnswersOnlyAfterAnotherStartStillStopsTheShardUntilARepair`, and three tests in `PutBackCopiesTest`.
