# A file's results went on saying "not erased yet"

## Found by

An independent tester of the web console.

## How it showed

They said so after the batch had been erased or cancelled.

## Cause

They are the answers to the sending, but were worded as the present state.

## Fix

They give their time, and say "Delayed by the brakes". Their links lead to the present state.

## Cost

None.

## Test

`ConsoleBrakesTest.aFilesResultsAreDatedAndItsListNamesTheBatch`
