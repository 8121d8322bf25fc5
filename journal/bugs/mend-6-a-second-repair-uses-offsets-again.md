# A second repair uses offsets again

## Found by

An independent tester of repairs.

## How it showed

A log's reader missed 20 of 25 new rows.

## Cause

A repair knew only the mark of its own copy, which had never led.

## Fix

It asks the authority for the highest mark of any of the shard's copies.

## Cost

One more call in a repair of three copies.

## Test

`StoppedShardTest.aRepairBeginsBeyondWhatAnyCopyHasRecorded`.
