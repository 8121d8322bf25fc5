# A rename took a person out from under a hold

## Found by

An independent tester of the PostgreSQL connector, who worked as an app.

## How it showed

A held subject was erased under her new id. Another's waiting request completed while his rows showed.

## Cause

`cenotaph.rename` told nobody outside its transaction.

## Fix

It is refused, with `0A000` and a way on. Reporting renames was rejected. The report would come after the commit, so a restore could still
lose it, and every other store would go on using the old id.

## Cost

An app whose subjects' ids change must make a stable key the subject.

## Test

`ChangedIdsTest.noAppCanTakeHerRowsOutFromUnderTheIdThatHoldsAndBackupsKnow`. The other tests of renames now use `attach --after`, and the
random histories draw none.
