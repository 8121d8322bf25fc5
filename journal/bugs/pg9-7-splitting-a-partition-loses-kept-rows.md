# Splitting a partition destroyed kept rows

## Found by

An independent tester, on the real system.

## How it showed

The table's owner detached a partition, copied it with `INSERT ... SELECT *`, found the counts equal, and dropped it. A row that had to be kept for 5 years was gone, with no alert.

## Cause

The fence hid the row from the copy and the count, and nothing guarded `DROP TABLE` or `TRUNCATE`.

## Fix

A role that row-level security binds cannot drop or truncate a table, partition or detached partition that has a hidden kept row. The error says how the agent's role can move or remove it.

Left open in 0.3.0: only an event trigger can refuse a drop, so a server with none still loses the row. So does a drop that names no table, such as `DROP SCHEMA ... CASCADE`.

## Test

`KeptRowGuardTest`. Its `itOutlastsADropWithNoEventTrigger` and `itOutlastsADropOfItsSchema` are marked as expected to fail.

## Cost

Such a statement first reads the table, if it can keep rows. A job that drops old partitions as their owner fails on one whose kept rows are not yet due.

## What failed

Nothing was built for a server with no event trigger. A view that depends on each partition would stop a plain `DROP`, but also every harmless one.

## Ended in 0.4.0

A `keep` rule now requires the event triggers, and losing them is a fault. `DROP SCHEMA` is checked like `DROP TABLE`. The sections above
describe the connector before [owners were stored on the row](../postgres-stamps.md), and some of their tests have been
[replaced](../postgres-tests.md).

Tests: `AttachChecksTest.keptRowsNeedEventTriggers` and `KeptRowGuardTest.itOutlastsADropOfItsSchema`.
