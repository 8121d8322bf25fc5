# `ON DELETE SET NULL` changed a kept row

## Found by

An independent tester of PostgreSQL with a new schema.

## How it showed

An app deleted the drugs that no prescription used. Ann's kept prescription was hidden, so her drug went, and the row no longer said what it was for.

## Cause

The fix of [pg11-1](pg11-1-cascade-deletes-kept-rows.md) stopped only a key's delete. A key's update passed the judge for any row.

## Fix

The same trigger refuses a key's `SET NULL` or `SET DEFAULT` on a hidden row that is kept, with `2BP01`. `ON UPDATE CASCADE` still passes, since the
row goes on referring to the same thing.

## Cost

The row that a kept one refers to must stay until that one's time is up, as under any other action. A role that sees kept rows can still delete it.

## Test

`KeptRowGuardTest.noKeysActionTakesAValueFromOne`, whose three cases failed without the fix.
