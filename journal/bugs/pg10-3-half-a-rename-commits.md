# Half a rename commits

## Found by

One failed run of `RacingWritersTest`. From the stored rows, its renames seem to have skipped the subject columns.

## How it shows

`cenotaph.rename` changes every stamp, and leaves the subject columns to the app. If the app commits without changing them, a parent names the old id and its children the new one.
Sweeps then stall on that disagreement.

## Still open

No fix has been tried. The commit should be refused while a row still has the old id. `OpenBugsTest.aRenameThatLeavesTheSubjectColumnsAsTheyWereDoesNotCommit` is expected to fail.
