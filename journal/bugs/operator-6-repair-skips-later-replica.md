# A repair did not wait for a replica that was added later

## Found by

An independent tester of the operator's tools.

## How it showed

A replica was added to a running store. With that replica down, `accept-loss` exited 0 without naming it, and the shard went on without 20 confirmed
writes that the replica held.

## Cause

`Repair` listed replicas from the configuration that its process had started with. It also went on without a silent copy, as long as another answered.

## Fix

The repair asks a majority of the authority for every store that follows this one. A silent copy now counts as a silent replica does: the repair
refuses until it answers, or `--without` names it.

## Test

`RepairTest.itWaitsForAReplicaThatOnlyTheAuthorityKnowsOf` and `StoppedShardTest.aSurvivorKeepsItsWholeLogAndOneThatReturnsWithMoreSetsThatAside`,
with the mutants `repair-knows-only-configured-replicas` and `repair-passes-over-silent-copies`.

## Cost

A repair needs a majority of the authority at that moment. An operator must name a copy that is gone, or start an empty node in its place.
