# Two joined exports erased the customers whose ids were line numbers

## Found by

An independent tester of requests, holds and files.

## How it showed

An export followed by a report erased customers 1, 2 and 3.

## Cause

A file with an `erasure_id` column skipped the checks for a second header and another delimiter.

## Fix

Its rows pass every check. Only a full row with a real erasure id may hold a column's name as a value.

## Cost

An id that equals a column's name is written with an apostrophe.

## Test

`SubjectFileTest.aFlawIsNamedByLineAndLeavesNothingToErase`
