# Add, copy and drop destroyed a column of kept rows

## Found by

An independent tester of the PostgreSQL connector, who worked as an app.

## How it showed

The copy missed the hidden rows, and the drop succeeded.

## Cause

The guard covered only whole tables.

## Fix

A role that cannot see those rows gets `2BP01`. Nothing tells a copied column from an unwanted one, so the migration says which it is: by
`attach --after`, or by a setting.

## Cost

A migration that drops such a column needs one more line.

## Test

`ReplacedColumnsTest.aRoleThatCannotSeeKeptRowsDropsTheirColumnsOnlyIfItSaysSo`.
