# loss-1: a read or command that began during an election hung for five seconds

## Found by

A developer, in `workloads/machine-loss.json` at 200,000 writes a second.

## How it showed

When the machine of the authority's leader was destroyed, a shard's takeover stalled writes for 9.4, 8.3 and 7.5 s. On 0.4.0 it took 1.7, 1.3 and 1.3 s, and 2.5 s is promised.

## Cause

A member confirms a leader by polling the others, and polls again at each tick while it has no verdict. An earlier fix of this release added a second such poll, which counts only cleared members, and the tick did not repeat that one.
So a read, or a leader's first command, whose one poll fell in an election waited out its deadline and failed with "No leader could be confirmed in time". The next batch queued behind it.

## Fix

The tick repeats both. The other polls were checked: the start-up gate's is repeated, and a stopping member's is meant to be made once.

## Cost

None.

## Test

`ClearanceTest.aReadAndACommandThatBeginDuringAnElectionAreAnsweredAfterIt` was seen to fail without the fix. With it, that wait in `machine-loss.json` [was 1.7 to 2.1 s](../measurements/cost-of-0.5.0.md#losing-a-machine).
