# operator-13: a recovery during a raise stopped the shard

## Found by

An independent tester of the operator's tools.

## How it showed

`store copies ledger 3`, and a recovery before the new copies were in sync. The shard stopped, and blamed two copies that never had a write.

## Cause

A recovery made every copy a member, of which any two might have committed. The new copies had no ids to match.

## Fix

The first copy stays the only member if no known state lists another, all three answered, and the first remembers the raise.
A takeover needs both of the others, so one of them would have shown a later state.

A new copy that has restarted may have forgotten such a state, so a later change stopped trusting it, and the tester's script failed again.
Only the first copy can bring another in. So its word is now enough, if it kept running, has heard the outcome of all that it proposed, and no restarted copy has begun a log.

## Test

`ShardRecoveryTest.aFirstCopyThatNoOtherHasJoinedStaysTheOnlyMemberIfAllThreeSaySo` and `itDoesIfItKeptRunningAndAskedForNoPartner`.

## Cost

None. With a new copy named `--lost`, the shard still stops rather than guess.
