# Open: whether a sweep's trigger writes at all can depend on an erased value

## Found by

The developer who fixed [table-1](table-1-trigger-picks-a-word.md).

## How it shows

Deleting Ann's file runs `UPDATE tickets SET total = total + 1 WHERE ... AND OLD.secret`. Her anonymized ticket then says that the file was secret.
The same goes for a null, a zero, `false` and the time.

A live subject's new row can also take a foreign key from a deleted row, or a word that the trigger picks by another table's erased value.

## Cause

Those values pass wherever they come from, and the check of table-1 runs only for words.

## What is left to try

That check could run for every changed value. It would then refuse each `updated_at` and `version` that follows a total with a condition, such as one
of paid lines only. It would have to know which statement a condition governs to spare those, and it does not parse the code. For a new row, the text does
not say whose rows a query reads, so a trigger that picks the next person from a waiting list looks the same. Neither was built.

## Test

`CopiedValuesTest.soDoesAStepThatIsTakenOnlyForSomeValues`, which is expected to fail.
