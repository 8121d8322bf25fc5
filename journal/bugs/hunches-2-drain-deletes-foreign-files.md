# A drain deleted files that the node never wrote

## Found by

An independent tester who ran the suspicions from a reading of the code.

## How it showed

A node's `backups` folder also held an authority backup and another team's dump. A drain deleted both.

## Cause

`LeftShard` deleted every name that was not on a list of names to keep.

## Fix

`OwnNames` lists what a copy writes in each folder, and only that is deleted. The list of names to keep is gone. A start used to delete `draft` and `trash` among the backups too. It now refuses if either holds a name that no backup has.

## Cost

A new kind of file must be added to `OwnNames`. `NodeMovesTest` fails if one is left behind.

## Test

`LinkedFoldersTest.aCopyThatLeavesDeletesOnlyWhatItWrote` and `aStartDoesNotEmptyAnotherProgramsTrash`.
