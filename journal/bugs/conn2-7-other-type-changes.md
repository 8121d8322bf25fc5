# The manual's change of a join column's type failed for unlike types

## Found by

A second independent tester of the connectors, who was asked to break the fix of postgres-19.

## How it showed

From `int` to `text`, or from `text` to `uuid`, the planned script failed and rolled back.

## Cause

`plan` reads the types before the change.

## Fix

The manual has a second way for such changes: close the tables in the transaction that alters them, and then attach. The find's script follows the
first way, and still fails.

## Test

`SchemaTest.aJoinColumnTakesAnyTypeWhileItsTablesAreClosed`. No code changed, so it passed before too.

## Cost

The tables are closed until the attach, which treats them as repaired.

## What failed

Nothing that was recorded.
