# A restored partition showed what an erasure had anonymized

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

A partition was dropped, loaded from a dump that was older than an erasure, and attached. Apps read the erased address, and the erasure stayed complete.

## Cause

The mark that a row has been anonymized ends the erased owner's claim. It outlasted the partition, and matched the restored row.

## Fix

When the agent takes in rows that the fence has not judged, it drops the marks of those whose anonymized columns are filled. The repeated sweep then finds them.
The event trigger does so inside the `ATTACH PARTITION`, which hides the rows at once.

## Test

`StampsTest.aRestoredPartitionIsAnonymizedAgain`, which failed before the fix. `LoadedPartitionsTest` also reads before the agent has looked. The tester's script passes unchanged.

## Cost

One more scan of such a partition, if any row of its table has been anonymized. The `ATTACH PARTITION` waits for it. With no event trigger, the rows show until the agent's next look at the catalogue, which is about a second.

## What failed

Nothing.

## What was left open in 0.3.0

With no event trigger, only the agent can drop the marks. `StampsTest.itShowsNothingMeanwhileWithNoEventTrigger` is expected to fail.

## Ended in 0.4.0

A restored row has its old stamp, so reads do not show it, with or without an event trigger. The sections above describe the connector
before [owners were stored on the row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `OwedRowsTest.itShowsNothingMeanwhileWithNoEventTrigger`.
