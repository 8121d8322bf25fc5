# Half a rename commits

## Found by

One failed run of `RacingWritersTest`. From the stored rows, its renames seem to have skipped the subject columns.

## How it shows

`cenotaph.rename` changes every stamp, and leaves the subject columns to the app. If the app commits without changing them, a parent names the old id and its children the new one.
Sweeps then stall on that disagreement.

## Fix
A deferred trigger refuses the commit with `CE006` while a row that shows has the old id in a subject column. The same check runs if the
transaction gives that id to someone else. `ChangedIdsTest.aRenameThatLeavesTheOldIdInASubjectColumnDoesNotCommit` shows it.
