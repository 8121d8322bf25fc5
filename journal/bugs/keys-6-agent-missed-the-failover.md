# Open: an agent that missed the failover serves the deposed primary

## Found by

An independent tester of the failover fixes, before their release.

## How it showed

The old primary's machine came back with its agent while the promoted server was stopped. Ann's erasure completed there, and Bob's export was empty.

## Cause

Each agent remembers the served timeline on its own disk.

## Fix

None was tried, for lack of time. The authority should keep the timeline and address that a store's agents have served, and give them at each start.

## Cost

None yet.

## Test

`FailoverTest.anAgentThatMissedTheFailoverLeavesTheDeposedPrimaryAlone`, which is expected to fail
