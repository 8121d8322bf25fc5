# A row that the app had released was deleted with its former owner

## Found by

An independent tester of the fixes, before their release.

## How it showed

The app cleared a seat's holder, and Ann's erasure arrived before the commit. The commit succeeded, and the sweep deleted the seat.

## Cause

The fix of [shop-2](shop-2-djangos-set-null-frees-rows.md) took only the owners who were live at the commit off the row.

## Fix

It takes off those who were live at the update.

## Cost

None.

## Test

`MovesTest.andThoughItsOwnerIsErasedBeforeTheCommit`, which failed without the fix
