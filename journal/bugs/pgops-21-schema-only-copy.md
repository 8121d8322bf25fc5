# A copy of the schema alone could be neither attached nor detached

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

Both failed with "Expected one row, not 0".

## Cause

The fence's state was assumed to have its row.

## Fix

`SchemaOnlyCopy` takes the copied fence off, and `attach` then starts afresh. It refuses if a personal table has rows, whose stamps would be
lost.

## Cost

None.

## Test

`StartingOverTest.aCopyOfTheSchemaAloneCanBeAttached`.
