# A restore deleted a log that a link had put inside the data

## Found by

An independent tester who ran the suspicions from a reading of the code.

## How it showed

`log` was a link to `data/current/log`. A restore succeeded, and the writes since the backup were in no file.

## Cause

`Layout` compared the folders' names, and not their real paths.

## Fix

`Links.refuseIn` compares real paths. No configured folder may lie under a name that the node writes in another. A start, a restore, a purge, a wipe and a move all ask it.

## Cost

None.

## Test

`LinkedFoldersTest.aLinkMayNotPutTheLogWhereARestoreDeletes`.
