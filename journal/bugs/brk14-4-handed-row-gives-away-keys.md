# brk14-4: handing one row to Bob gave him Alice's former rows

## Found by

An independent tester who tried to break the fixes of the PostgreSQL connector.

## How it showed

Alice changed her e-mail address, and later her desk passed to Bob. Her old mail was then in his export, and outlasted her complete erasure.

## Cause

The fix of pg9-15. Users had a key of two columns, and only the desk had a unique subject column. So the desk passed for her one account, and every former key of hers followed it.

## Fix

Only the keys that come through the changed table alone can move, and none does while the old id has a row that others join.

## Test

`StrandedKeysTest.evenIfThatRowIsHerOnlyUniqueOne` and `norDoTheFormerKeysOfThatRowWhileSheHasOthers`, which failed before. The first also covers a case found by reading, in which her real account had been deleted.

## Cost

pg9-15 stays open for more changes of id: those that reach the subject's other joined tables in later statements, and the keys that came through those tables.

## What failed

Either of the two conditions alone leaves one of those cases, by reading.
