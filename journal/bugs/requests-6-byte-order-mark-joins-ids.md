# A byte-order mark between two ids made a stranger's id

## Found by

An independent tester of requests, holds and files.

## How it showed

Two lists were joined with `cat`. One ended in 104 and the next began with 27, and customer 10427 was erased.

## Cause

The reader deleted the mark everywhere, though it was the only sign of the join.

## Fix

It is dropped only at the ends of a line or inside its first quote. Any other refuses the line, in whatever column it is.

## Cost

None.

## Test

`SubjectFileTest.aFlawIsNamedByLineAndLeavesNothingToErase`
