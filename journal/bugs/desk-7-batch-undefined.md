# A file's list showed "batch undefined"

## Found by

An independent tester of the web console.

## How it showed

Every waiting row said so.

## Cause

The look-up of one request has `batch`, where the list has `batch_id`.

## Fix

The look-up fills it in.

## Cost

None.

## Test

`ConsoleBrakesTest.aFilesResultsAreDatedAndItsListNamesTheBatch`
