# Escaped names: an old fence did not hold, and a stored id can look like one

## Found by

An independent tester who tried to break the fix of known-30.

## How it showed

1. On 0.2.0 an operator erased `invalid:zo%C3%AB`. After the upgrade a late write for that subject was accepted.

2. A stored id was literally `invalid:a+b`. Its erasure left its row, and deleted that of `a b`.

## Cause

The old fence was installed under the escaped text. In the second case two stored ids have one name.

## Fix

`attach` rewrites such fences under the stored id. The second case is open; the patrol raises an alert for such an id.

## Test

`InvalidIdsTest.aFenceThatAnEarlierReleaseInstalledUnderTheEscapedNameHoldsAfterAttach`.
`aStoredIdThatLooksLikeAnEscapedNameHasANameOfItsOwn` and `erasingSuchAnIdSparesTheSubjectWhoseNameItLooksLike` are expected to fail.

## Cost

Each attach reads the fence table once more.

## What failed

No code was tried for the second case. Escaping such ids again would give them a name, but a request for the plain id would still
mean the other subject, so the sweep must also refuse while the literal spelling has rows.
