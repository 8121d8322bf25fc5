# The journal's replay wrote zeros over confirmed writes

## Found by

An independent tester of the built-in stores' storage.

## How it showed

A rebalance left a node with four copies, on a slow disk, and the node was later killed. Its logs came up damaged, and 962 of 8,419 confirmed writes were gone after `accept-loss`.

## Cause

`JournaledSegment` copied every write of an open group into the journal. `SegmentFile.addZeros` stayed out of that by the count of logs, which could fall while a group was open. Later frames replaced the zeros, and the replay wrote the zeros again.

## Fix

A replay may add frames to a log, and must change nothing else.

- `JournaledSegment` copies only frames, and throws if anything is written over them or cut from them.
- The replay skips whatever is no frame, so it is safe on a journal that 0.6.0 left.
- A cut, and a purge that replaces a segment, first have the journal forget that log or segment. Otherwise damage to the record that releases a segment brought back frames that had been cut.

## Cost

One checkpoint of the journal for each cut, and one more for a purge that rewrites a segment which the journal still has.

## What failed or is left

The earlier seeded test never closed a log while the others wrote, so the count never fell.

## Test

`NodeJournalTest`: `crashesWhileLogsJoinLeaveAndAreCutChangeNoFrame`, `zerosThatAnEarlierReleaseLeftInTheJournalAreNotWrittenAgain` and `aDamagedJournalBringsBackNoFrameThatWasCut`. All three failed before the fix.
