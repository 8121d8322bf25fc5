# A change of a subject column's type showed an erased subject's kept rows

## Found by

An independent tester who tried to break the fixes of [known-2](known-2-rows-that-lost-their-parent.md) and
[known-20](known-20-long-transaction-delays-erasures.md).

## How it showed

The ids were upper-case UUIDs in a `text` column. After a change to `uuid`, the app read an erased subject's kept row, and her late
insert was stored.

## Cause

The new type spells the id otherwise, and the fence has the old text.

## Fix

`attach` refuses a change of type under which a fenced id gets a spelling whose fence differs, and says to erase that one too.

## Test

`MigrationTest.aTypeThatRespellsAnErasedSubjectWaitsForThatSpellingsErasure`.

## Cost

That `attach` reads all the fences once.

## What failed

Nothing.
