# An archive that was moved took nothing more

## Found by

An independent tester of what the system reports.

## How it showed

It said that it was current, and a total loss then brought an erased row back.

## Cause

The node went on appending to its open file, which had been deleted.

## Fix

Before and after each step, the node checks that the path leads to the open file and has its size. Otherwise it reopens the archive, and ships from where that ends.

## Cost

Two look-ups of a file each second.

## Test

`ShipperTest.aFolderThatACopyHasReplacedIsNoticedAndTakesTheRest`.
