# Marks for a missing value were erased as ids

## Found by

An independent tester of requests, holds and files.

## How it showed

`(null)`, `<NA>`, `#N/B` and `Err:502` each got a complete erasure.

## Cause

The rule knew only the bare words and a few languages' errors.

## Fix

It takes those words in any brackets, and any `#N/x` or `Err:NNN`. Other marks are caught as [unlike the ids around them](requests-5-second-heading-in-a-list.md).

## Cost

None.

## Test

`SubjectFileTest.aMarkForAMissingValueIsNoId`
