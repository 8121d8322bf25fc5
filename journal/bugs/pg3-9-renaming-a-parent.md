# Renaming a parent table failed its deletes, and then hid reopened subjects' joined rows

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

Until the next `attach`, a delete got `42P01`. After it, a reopened customer's joined rows were undated.

## Cause

One function named the table with no handler. `attach` compared joins by their target's name, so it took this one for new.

## Fix

The function answers that the key is not held, and readers look again. `attach` reads the earlier rules under the tables' present
names.

## Test

`FormerHoldersTest.renamingTheParentStopsNoDeleteAndPutsNoRowInDoubt`.

## Cost

None.

## What failed

Nothing.
