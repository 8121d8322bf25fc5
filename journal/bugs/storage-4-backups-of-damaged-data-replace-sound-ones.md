# Backups of damaged data replace sound ones

## Found by

An independent tester of the store nodes' core.

## How it showed

Two backups succeeded with no alert, and left no sound one.

## Cause

Nothing read the rows.

## Fix

See [the rule on deletions](../proof-before-deleting.md).

## Cost

Each backup reads the whole copy.

## Test

`DamagedRowsTest.aBackupOfDamagedRowsIsRefusedAndRaisesAnAlert`, `DamagedRowsTest.theLogIsNotTrimmedWhileTheRowsAreDamaged`.
