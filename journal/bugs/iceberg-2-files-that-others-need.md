# Files that other states and tables need

These came from a review of the fixes for lake-5 and lake-6. Each was reproduced against a twin table, in `OtherStatesTest`, `OwnersChangesTest` or `LocalRoundsTest`.

## Fixed

| Id | Bug | Rule now |
|---|---|---|
| lake-7 | A restored catalog that reuses file names overwrites the newer state's metadata, so a round deleted files that it needed. | Such a catalog is refused, unless the owners give up all other states. Manifest lists have unique names, but every refused commit of PyIceberg leaves one too, so they are no evidence. |
| lake-8 | **A false "settled".** A backup was copied back over the table's folder. `Tidy` met the newer state and threw before the count was reported. So the erased rows were readable, no lapse was recorded, and no round began. | The count is reported first. A refused deletion only withholds the clean point, and counts and rounds go on. |
| lake-9 | **A loss.** One covered table imported another's files. It was refused, but the other's round deleted the files. | `Tidy` first lists every other table in the settings, from the last commit at which it had only its own files. |
| lake-10 | **A loss.** The newer state had changed `write.metadata.path`, so a round on the older one did not see it. | The whole folder of the table is listed. |
| lake-11 | **A loss.** A tag that was made between the expiry's last load and its commit was dropped, since no requirement of the REST protocol says "no new reference". | `DroppedRefs` reads the metadata file before the expiry's, ahead of the count, and commits the snapshot and its tag again. The snapshot needs a new sequence number. Any hub can do it, so a crash between the two commits loses nothing. |
| | A failed commit, or turning on `write.metadata.delete-after-commit.enabled` late, faulted the store until a property was set. | See below. |
| | `reopened-rows old` left rows that have no generation. | `RowFences` asks for that answer. |

The fix for lake-5 had hidden lake-8, by making `aRestoreOfCatalogAndFilesIsReportedAndCleanedUnasked` empty the folder first. That test now runs both ways.
The changes to `aReopenedSubjectKeepsOnlyTheRowsOfTheNewGeneration` and to the test of a replaced column lost nothing: the second now has the case that the first gave up.

## A failed commit, or a restore

Both leave a state whose parent has another child. A line of two or more commits is never a failed commit. A line of one is given up in these cases:

- Its manifest list is gone, since Java's writers delete that after a failure.
- Its rival was written within 30 seconds, and it has no rows of its own, or is the later of the two, or is an hour old.
- Its rival's time is unknown because the owners delete old metadata files, and it has no rows of its own or is an hour old.

Time alone would not do, since a script can restore a catalog within a second. The hour covers such a trial. Waiting for a retry, as before, missed commits that add no snapshot and writers that never retry.

## Open

| Id | Bug | Why it is not fixed |
|---|---|---|
| lake-12 | A round on a restored catalog breaks a newer state whose metadata has left the table's folder. | Nothing in the folder points to it. |
| lake-13 | A round deletes files that a table outside the settings has imported. | The hub would have to read every table of every catalog. Any expiry does the same. |
