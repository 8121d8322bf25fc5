# A restore from before the first attach lost a move unnoticed

## Found by

An independent tester of the fixes to PostgreSQL, before their release.

## How it showed

A row moved to Ann, whose erasure completed. A dump from before the first attach was restored and attached again. The database opened with no alert, and showed her row as its former owner's.

## Cause

The fix of [pgops-5](pgops-5-restore-undoes-a-rename.md) let a database that is attached afresh count as having every earlier move, and that of [proof-1](proof-1-restore-before-the-erasure-loses-a-move.md) followed it.

## Fix

Such a database now counts as having none.

## Cost

After a detach and a new attach, a store whose rows have ever moved needs a call of `cenotaph.accept_lost_moves`, although nothing was lost. It stays closed until then if a receiver has been erased.
The setting that a detach leaves could not spare it, since a restore into the same database keeps that.

## Test

`LostMovesTest.soDoesOneFromBeforeTheFirstAttach`. Both of its cases were seen to fail without the fix.
