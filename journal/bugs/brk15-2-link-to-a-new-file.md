# brk15-2: `-o` failed on a link to a file that did not exist yet

## Found by

An independent tester who tried to break the fixes of the core and the tools.

## How it showed

`export -o LINK` exited with 1 and `NoSuchFileException`.

## Cause

The fix of ops9-5 asked for the link's real path, and recorded the failure as a cost.

## Fix

Such a link is followed a step at a time, and its target is created.

## Test

`DestinationTest.aLinksTargetIsCreated`, which failed before.

## Cost

None.

## What failed

Nothing.
