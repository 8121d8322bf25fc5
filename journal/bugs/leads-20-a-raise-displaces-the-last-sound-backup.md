# A raise displaces the last sound backup

## Found by

An independent tester who ran leads that had only been read.

## How it showed

Raising a damaged only copy destroyed its sound backups, and both new nodes halted.

## Cause

The guard counted registered copies, of which a raise already has three.

## Fix

A primary that is alone in sync sends no damaged rows, and a seed that cannot be opened is discarded. See also [the rule on deletions](../proof-before-deleting.md).

## Cost

That shard gains its copies only after a restore.

## Test

`DamagedSourceTest.anOnlyCopyIsNotRaisedWhileItsRowsAreDamaged`.
