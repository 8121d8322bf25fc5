# agents-5 and agents-9: a recovery did not read external stores, and failed while one was down

## Found by

An independent tester of the agents.

## How it showed

With the authority's disks and the agent's lost, an erased subject was live again though Redis had her tombstone, and the cache never
opened. With Redis down, the recovery was refused though the agent had its fences.

## Cause

An agent showed only the fence log of its newest incarnation, which is closed or absent while the store is down. Nothing read the
store's own copy, and a mismatch with it was only logged.

## Fix

Between incarnations the agent reads its files itself (`AgentFences`). It reports where the store's fences end, and if the merged log
lacks that head, the recovery lists them and brings each subject to its generation. PostgreSQL keeps positions, so its fences get their
old ids. Redis does not, so theirs may change. For a subject whom another source holds, see [ops3-4](ops3-3-and-4-recovery-and-holds.md).

A store with a fence that the authority lacks is `diverged`. It opens once the authority has every one of them, in whatever order.

## Test

`ExternalRecoveryTest`, on real Redis and PostgreSQL. `MirrorTest.anEngineWithALostFenceIsDivergedUntilTheAuthorityHasThatFenceAgain`, and two
cases in `RebuildTest`. `ExternalRecoveryTest` fails under the mutant `agent-at-rest-shows-nothing`.

## Cost

`MirroredEngine` has an optional method more. A recovery takes at most 5 million fences from one store.
