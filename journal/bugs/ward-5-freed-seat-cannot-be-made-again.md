# A swept seat could not be made again

## Found by

An independent tester of the fixes, before their release.

## How it showed

Ann's seat was swept from a table that moves. Inserting it again for nobody got `CE001` for good.

## Cause

The fix of [clinic-1](clinic-1-swept-uuid-comes-back.md) recorded every primary key of such a table, natural ones included.

## Fix

Only a key with a UUID or a sequence's number is recorded.

## Cost

Under a natural key, a late copy of a row from when it was nobody's is accepted. It is the same statement as making the seat again, and names no subject.

## Test

`SweptKeysTest.aSeatThatWasSweptCanBeMadeAgain` failed without the fix.
