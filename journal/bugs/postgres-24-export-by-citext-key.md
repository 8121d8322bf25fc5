# An export skipped or repeated rows under a citext key

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

An export gave 2,000 of 2,500 rows in one run, and 594 repeats in another.

## Cause

Pages were ordered by the key's own type, and resumed by the comparison of `text`.

## Fix

`RowReader` resumes with the operators of the primary key's own operator class.

## Test

`SchemaTest.anExportPagesByTheOrderOfItsKeysOwnType`.

## Cost

None known.

## What failed

Nothing that was recorded.
