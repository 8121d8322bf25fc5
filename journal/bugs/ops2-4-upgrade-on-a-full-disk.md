# After the upgrade, a node whose backup disk was full could not start

## Found by

An independent tester of the operator's tools, who was trying to break an earlier fix. The fix of copies-8 had caused it.

## How it showed

`up` failed with "No space left on device".

## Cause

The start rewrote each old small file to give it a checksum.

## Fix

A file that cannot be rewritten is read as it is, and gets its checksum at a later start.

## Test

`JsonFilesTest.anOlderFileIsReadThoughItCannotBeWrittenAgain`.

## Cost

None.
