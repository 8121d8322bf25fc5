# A joined column's name passed to another in one migration, and recorded keys stopped matching

## Found by

A developer suspected it from the code, and an independent tester showed it on the real system.

## How it showed

`email` and `new_email` were both joined. One migration renamed them to `old_email` and `email`, and `attach` took that. A late mail to an erased subject was stored,
and another erasure completed without the mail to a former address. Two names that changed places did the same.

## Cause

Keys are hashed under their column's name. `Renames` left out any rename whose old name had passed on, so the check that refuses a reused name never saw it.

## Fix

Such a rename is kept if the column was joined, so `attach` refuses it and asks for another name. Columns that nothing joins may still change places.

## Test

`RenamedColumnsTest.aJoinedColumnsNameDoesNotPassToAnotherJoinedOne`.

## Cost

Two joined columns cannot swap names.

## What failed

Nothing. Following the swap would need keys that are filed under something other than the name.
