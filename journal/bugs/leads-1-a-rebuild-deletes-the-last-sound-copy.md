# A rebuild deletes the last sound copy

## Found by

An independent tester who ran leads that had only been read.

## How it showed

A down copy was rebuilt from damaged rows, and deleted itself on its return.

## Cause

After two refusals a receiver took any rows, and nobody asked whether the remaining copies were sound.

## Fix

A move takes damaged rows only once every other copy is known to be damaged or is written off. See also [the rule on deletions](../proof-before-deleting.md).

## Cost

Such a move waits, and its new node says why.

## Test

`ReseedTest.theNewCopyOfAMoveWaitsForTheCopyThatMayBeSoundAndSaysWhy`, `DamagedSourceTest.aMoveTakesDamagedRowsOnlyOnceNoCopyCanHaveSoundOnes`.
