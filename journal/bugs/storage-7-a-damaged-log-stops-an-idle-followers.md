# A damaged log stops an idle follower's purges

## Found by

An independent tester of the store nodes' core.

## How it showed

Eight purges failed in 45 s.

## Cause

The newest segment can go only after another frame, which only a primary can log.

## Fix

The follower asks its primary for a blank record.

## Cost

None.

## Test

`ReseedTest.aFollowerLeavesADamagedSegmentThoughItsShardTakesNoWrite`.
