# ops9-5: `-o` replaced a link or a pipe

## Found by

An independent tester of the operator's tools.

## How it showed

`export -o LINK` said that it had written. The link's target stayed empty, and the rows lay in a plain file where the link had been.

## Cause

The draft was renamed over whatever had that name.

## Fix

A link's target is what gets replaced. A pipe or device is written to.

## Test

`DestinationTest`, which failed before the fix.

## Cost

As on the standard output, only the exit code tells the reader of a pipe that the document is whole.

## What failed

Nothing.
