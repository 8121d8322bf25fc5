# A swept UUID key came back, and late writes were stored under it

## Found by

An independent tester of PostgreSQL with a new schema.

## How it showed

Ann claimed a guest's booking, and was erased. A stale job inserted the booking as the guest's again. Her late answers were then stored under it.

## Cause

The fix of [shop-1](shop-1-reset-sequence-reuses-a-key.md) was part of the check on sequences, so it took only a single number.

## Fix

The check on swept keys stands alone, and takes a key of any type or width that every join calls `never` reused. A key with a UUID is checked even
if the table is joined by other keys too.

The same copy came back into a table that nothing joins. A sweep now records the primary key of each row that it deletes from a table that moves,
unless that is a [natural key](ward-5-freed-seat-cannot-be-made-again.md).

## Cost

An insert into a swept parent table takes a digest and a look-up, whatever its key's type. Sweeping a table that moves locks each row first and leaves
a digest of it. A new row of nobody's under such a primary key must state its stamp. None of that was measured.

## Test

In `SweptKeysTest`, `aKeyOfAnyTypeThatIsNeverReusedGoesToNobodyElse`, `norDoesAUuidThoughOthersJoinByAnotherKey` and `aClaimedRowDoesNotComeBackAsAGuests`
failed without the fix.
