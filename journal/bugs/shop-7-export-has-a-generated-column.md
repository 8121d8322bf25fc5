# An export had a column that was generated from a co-owner's

## Found by

An independent tester of PostgreSQL under a Django app.

## How it showed

Bob's export left out Ann's `src_name`, and had `lower(src_name)` in a generated column.

## Cause

`ExportQuery` left out only the columns that `owned` lists.

## Fix

It also leaves out each column whose expression depends on one of those.

## Cost

One query of the catalogue for each `owned` column of each table or partition.

## Test

`OwnedColumnsTest.aColumnThatIsGeneratedFromOneIsExportedWithIt`, which failed without the fix
