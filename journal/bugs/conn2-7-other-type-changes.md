# The manual's change of a join column's type failed for unlike types

## Found by

A second independent tester of the connectors, who was asked to break the fix of postgres-19.

## How it showed

From `int` to `text`, or from `text` to `uuid`, the planned script failed and rolled back.

## Cause

`plan` reads the types before the change.

## Fix

`attach --after SQL_FILE` takes the fence off, runs the change, and only then reads the types, all in one transaction. It replaces both recipes in the
manual. The find's script pipes a plan that was printed before the change, so it still fails.

## Test

`MigrationTest`.

## Cost

The tables count as repaired, so every erasure is verified again.

## What failed

The first answer was a second recipe, which closed the tables until a separate attach.
