# Moving rows to a new partition by named columns deleted a reopened subject's rows

## Found by

An independent tester, on the real system.

## How it showed

Rows were moved to a table made by `LIKE ... INCLUDING ALL`, naming only the app's columns, and it was attached. A reopened customer's confirmed order was swept within seconds, with no alert.

## Cause

The copy got the generation column's default of 1, outside the fence. Only links with no such column were searched for undated rows when a partition arrived.

## Fix

In a partition that was never fenced, or was loaded while detached, a reopened subject's rows of generation 1 are undated. The record names the partition, so `cenotaph.rows_are_new` does not revive
the subject's kept rows elsewhere in the table. A partition that comes back unloaded with its policies, or is repaired, keeps its generations.

## Test

`LoadedPartitionsTest`.

## Cost

Rows in such a partition that really are from before the erasure now wait, hidden, for `cenotaph.rows_are_old`. `cenotaph.undated_link` and `cenotaph.taken_in` gain a column each.
An `INSERT` that names a partition runs one more trigger for the statement.

## What failed

The first fix trusted any partition that still had its policies. But a role that bypasses them can load a detached one, and that row was still swept.
Refusing the copy would need a column with no default, which would break every load of customers who were never erased.
