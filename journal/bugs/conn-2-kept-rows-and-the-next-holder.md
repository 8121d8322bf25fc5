# Kept rows and the next holder of their key harmed each other

## Found by

An independent tester of the connectors. Only the finds' headlines survived, so the cases below are reconstructions. This covers conn-2, 7 and 9.

## How it showed

- conn-2: Kim took the address of Pat's kept row, and later left it. Kim's rows under it then joined only Pat's row, and were swept.
- conn-7: a kept row fell due, and a history trigger's copy of it became Kim's.
- conn-9: after a foreign key was dropped, the parent of kept rows was swept, and its key was free to take with them.

## Cause

A joined row belonged to whoever it joined at the time. See postgres-8.

## Fix

Kim stays the key's former holder. During a sweep, a row that is inserted under a key of the swept subject is dropped. A key that leads to kept rows
with no stamps is refused with `CE004`, until an attach has stamped them.

## Test

`KeyReuseTest.aKeptRowThatHasTheKeyCapturesNoneOfTheNextHoldersRows`, `norHasThemAnonymizedAtALaterSweep`,
`aKeptRowThatFallsDueIsNotCopiedToTheNextHolder` and `aForeignKeyThatIsDroppedFreesNoKeptRow`.

## Cost

None beyond postgres-8's.

## What failed

The fix of postgres-11 made a new bug: a later sweep took Pat's kept row for a co-owner of the key, and anonymized Kim's rows. A key that was recorded
as Pat's alone is now never a share, and a share is dated by its erasure and not by a reopening.
