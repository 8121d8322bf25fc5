# After TRUNCATE, a live customer's row was taken for an anonymized one

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

Bob's update of his own bill, under a reused id, got `CE001`.

## Cause

An anonymized row's mark was cleared only by a delete's trigger.

## Fix

An insert of a row with data clears a mark that no row has, unless it is that row moving between partitions. That also covers a dropped partition.

## Test

`AroundTheFenceTest.aNewRowDoesNotInheritTheMarkOfATruncatedOne`.

## Cost

One look-up for each insert into a table that is anonymized.

## What failed

Nothing that was recorded.
