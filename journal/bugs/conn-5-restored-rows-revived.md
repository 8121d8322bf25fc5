# Rows that a restore had brought back could be revived before their sweep

## Found by

An independent tester of the connectors. Only the find's headline survived, so the case below is a reconstruction.

## How it showed

- In a table with no generation column and no primary key, a reopened subject's write was accepted while her restored rows awaited their sweep. One
  entry dates all her rows there.
- A joined table was restored alone, with erased rows under a key that a later holder had taken and left. They had no owner, and nothing was reported.

## Cause

The judge filed the new generation without looking for older rows. Attach looked for ownerless rows only under a new join.

## Fix

Such a write gets `CE004` until the sweep. Attach also looks in a restored table, where ownerless rows are a fault.

## Test

`OldBackupTest.aReopenedSubjectsWriteDoesNotReviveRowsThatAreYetToBeSweptAgain` and `rowsOfOneTableThatComeBackUnderAKeyWhichIsNowNobodysAreAFault`.

## Cost

None known.

## What failed

These may not be the case that the tester saw. Other restores of a reopened subject's rows were read through, and `UndatedRowsTest` covers them.
