# Files that other states and tables need

These came from a review of the fixes for lake-5 and lake-6. Each was reproduced against a twin table, in `OtherStatesTest`, `OwnersChangesTest` or `LocalRoundsTest`.

## Fixed

| Id | Bug | Rule now |
|---|---|---|
| lake-7 | A restored catalog that reuses file names overwrites the newer state's metadata, so a round deleted files that it needed. | Such a catalog is refused, unless the owners give up all other states. Manifest lists have unique names, but every refused commit of PyIceberg leaves one too, so they are no evidence. |
| lake-8 | **A false "settled".** A backup was copied back over the table's folder. `Tidy` met the newer state and threw before the count was reported. So the erased rows were readable, no lapse was recorded, and no round began. | The count is reported first. A refused deletion only withholds the clean point, and counts and rounds go on. |
| lake-9 | **A loss.** One covered table imported another's files. It was refused, but the other's round deleted the files. | `Tidy` first lists every other table in the settings. |
| lake-10 | **A loss.** The newer state had changed `write.metadata.path`, so a round on the older one did not see it. | The whole folder of the table is listed. |
| lake-11 | **A loss.** A tag that was made between the expiry's last load and its commit was dropped, since no requirement of the REST protocol says "no new reference". | `DroppedRefs` reads the metadata file before the expiry's, ahead of the count, and commits the snapshot and its tag again. The snapshot needs a new sequence number. Any hub can do it, so a crash between the two commits loses nothing. |
| lake-12 | **A loss.** A round on a restored catalog broke a newer state whose metadata had left the table's folder. | A hub that sees the move leaves a file in the old folder, and `Tidy` then asks the owners. Refusing the moved table was not enough, since the restored one looks sound. [The other cases](iceberg-3-failed-commit-or-restore.md) were left for later. |
| lake-13 | **A loss.** A round deleted files that a table outside the settings had imported. A table in the same folder, as `register_table` makes, was also taken to have only its own files. | `Tidy` lists the whole catalog, and a table that it cannot read holds the files until the owners answer for it. Results are kept by metadata file, since a restored table can pass a remembered sequence number again. |
| | A failed commit, or turning on `write.metadata.delete-after-commit.enabled` late, faulted the store until a property was set. | See below. |
| | `reopened-rows old` left rows that have no generation. | `RowFences` asks for that answer. |

The fix for lake-5 had hidden lake-8, by making `aRestoreOfCatalogAndFilesIsReportedAndCleanedUnasked` empty the folder first. That test now runs both ways.
The changes to `aReopenedSubjectKeepsOnlyTheRowsOfTheNewGeneration` and to the test of a replaced column lost nothing: the second now has the case that the first gave up.

## A failed commit, or a restore

This rule lost states, and [has been replaced](iceberg-3-failed-commit-or-restore.md).

Both leave a state whose parent has another child. A line of two or more commits is never a failed commit. A line of one is given up in these cases:

- Its manifest list is gone, since Java's writers delete that after a failure.
- Its rival was written within 30 seconds, and it has no rows of its own, or is the later of the two, or is an hour old.
- Its rival's time is unknown because the owners delete old metadata files, and it has no rows of its own or is an hour old.

Time alone would not do, since a script can restore a catalog within a second. The hour covers such a trial. Waiting for a retry, as before, missed commits that add no snapshot and writers that never retry.

## Outside the fault model

- An import by another catalog's table leaves no trace in this one.
- Neither does a move of the metadata that is undone before any hub looks. Data files that no state names would be a hint, but every failed job leaves those, and a move with no write leaves none.
