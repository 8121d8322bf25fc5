# An insert by SQL's `EXECUTE` put a value into one of the fence's columns

## Found by

A developer who tried a lead.

## How it showed

A prepared `INSERT` with no column list was accepted, and the value for a new column went into `cenotaph_generation`.

## Cause

The guard of pgapp-27 reads the running SQL, which was only `EXECUTE jot (1)`.

## Fix

It also reads each prepared statement that the running SQL names.

## Cost

None for other statements.

## Test

`OrdinaryAppsTest.anInsertWithNoColumnListLosesNoValueOfANewColumn`, which failed without the fix
