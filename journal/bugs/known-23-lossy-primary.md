# A primary on a lossy link was never replaced

## Found by

An earlier fault test on separate machines.

## How it showed

At 20% packet loss a write waited 6.6 s, and the primary kept its place. After a power loss of all, a shard said for 2 s that it had stopped.

## Cause

Every rule asked for unbroken silence. A takeover could also pass the shard straight back, since the old primary's log is often longest by frames that
nobody confirmed.

## Fix

A primary hands over if its barriers or heartbeats are late for over a tenth of the time, while no follower's barriers are. A claimant waits up to 200
ms for the third copy before it gives the shard back.

The report of a stop is true while a copy is awaited, and stays. It can no longer lead to a loss by itself, because `accept-loss` refuses while any
copy is silent (copies-1), and the runbook says to wait.

The workers that once stopped after a takeover were not shown again. A second reading of `ShardWorker`, `PrimaryCall` and the frame transport found no take or ack without a deadline.
A bench run with three takeovers finished 3,908 jobs and left none unacknowledged, which CI checks too. No cause was looked for in the one hang of `RebuiltCopiesTest`.

## Test

The simulation's `TakeoverTest.aPrimaryWhoseLinkKeepsStallingIsReplacedThoughItIsHeard`, with the mutant `lossy-primary-stays`. Real packet loss was
not tried, since the test machine's kernel has no netem.

## Cost

A primary that is starved of CPU may now hand over too.

## What failed

Counting only late barriers, and only while a successor stood ready, left half the seeds with the old primary. One more kept it because it won the
shard back six times.
