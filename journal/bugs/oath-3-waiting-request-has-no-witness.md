# oath-3: a waiting request was called saved with no witness

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

The only store was down and the archive missing. A request under a grace period got 423. Old authority disks then lost it, and nothing noticed.

## Cause

Only results with a tombstone waited for witnesses.

## Fix

A request that is held or delayed needs the same witnesses and archive as an erasure.

## Cost

Such a request gets 503 whenever an erasure would.

## Test

`WitnessesTest.norIsARequestThatWaitsCalledSaved`.
