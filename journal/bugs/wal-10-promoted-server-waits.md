# On version 15, one open transaction kept a promoted server from opening

## Found by

An independent tester of PostgreSQL failovers.

## How it showed

Writes got `XX000`, with no audit event, for as long as a prepared transaction stayed.

## Cause

The fix of [pgops-22](pgops-22-promotion-leaves-unreadable-sequences.md) replaced the unreadable unlogged sequences, which needs a lock that any reader of them blocks.

## Fix

Format 5 makes the fence's sequences logged, and nothing replaces them any more. A lease was already valid for one start of one server only.

## Cost

Heartbeats and renewals write a few small WAL records a second, and use a transaction id each. So an idle database now archives WAL at each `archive_timeout`. A renewal waits for a flush.

## Test

`GoingBackTest.aStandbyThatIsPromotedStraightAfterTheAttachOpens`, which now has a prepared transaction
