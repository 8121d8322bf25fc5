# `attach --after` refused to rebuild a table, and named no way on

## Found by

An independent tester of PostgreSQL under a Django app.

## How it showed

The statements copied a table, dropped it, and gave the copy its name. The refusal said that the table must stay listed, though it was.

## Cause

The list of attached tables is read before the statements run.

## Fix

It is still refused, since a copy may lack the stamps. The refusal now says so, and names the ways on.

## Cost

None.

## Test

`MigrationTest.aTableThatItRebuildsIsRefusedWithAWayOn`, which failed without the fix
