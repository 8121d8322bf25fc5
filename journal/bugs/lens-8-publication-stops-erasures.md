# A publication of all tables stopped the erasure of whoever had received a row

## Found by

An independent tester of the fixes to PostgreSQL, before their release.

## How it showed

The sweep failed, because it could not delete from `cenotaph.new_move`.

## Cause

That table came with the fix of [pgops-5](pgops-5-restore-undoes-a-rename.md), and had no replica identity.

## Fix

It has one now, and so has `cenotaph.skipped_key`.

## Cost

None.

## Test

`LostMovesTest.aPublicationOfAllTablesStopsNoErasure`.

It was seen to fail without the replica identity of `cenotaph.new_move`. No test covers that of `cenotaph.skipped_key`.
