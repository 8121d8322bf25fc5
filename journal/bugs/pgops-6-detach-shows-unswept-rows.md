# Detach showed unswept rows with no objection

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

With the store paused, `detach` needed no `--force`, and apps saw an acknowledged erasure's row.

## Cause

It counted only the erasures that keep rows.

## Fix

It objects to any row that has an erased owner or mentions an erased subject.

## Cost

`detach` reads each table once more.

## Test

`StartingOverTest.detachObjectsToRowsThatAreYetToBeSwept`.
