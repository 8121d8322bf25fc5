# After a stall of a shared disk, primaries hand over to followers on that disk

This bug is open.

## Found by

An independent tester of the system's limits.

## How it shows

The syncs of every log stalled together for 1.6 s. Two runs had 2 and 4 takeovers among four shards, each asked for 0.7 to 1 s after the stall had ended.

## Cause

`DiskPace` calls a disk slow for 0.8 s beyond a stall, while `LogReceiver` lets a follower's time fade by an eighth at each sync. So `Fitness` compares the primary's past with the follower's present.

## The rule that should end it

Compare both disks over the same stretch of time, and hand over only while the primary's is still slow.

## Test

`DiskPaceTest.aStallOfASharedDiskMovesNoShardOnceItIsOver` is expected to fail. It models the follower's fading time.
