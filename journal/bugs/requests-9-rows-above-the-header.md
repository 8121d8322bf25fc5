# Rows above the header were skipped as titles

## Found by

An independent tester of requests, holds and files.

## How it showed

Of two joined sheets, the first one's people were not erased, and the command succeeded.

## Cause

Only the cell in the header's column was looked at.

## Fix

Every cell of such a row, by any delimiter, is compared with the [ids below](requests-5-second-heading-in-a-list.md).

## Cost

A title with a cell that looks like an id must be deleted.

## Test

`SubjectFileTest.aFlawIsNamedByLineAndLeavesNothingToErase`
