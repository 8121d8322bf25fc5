# A copy with no room to mend filled its disk again and again

## Found by

An independent tester of the built-in stores' storage.

## How it showed

A follower with 200 MiB of rows and 170 MiB free fetched its primary's backup until the disk was full, five times a minute.

## Cause

`FolderTransfer.fetch` claimed no room.

## Fix

A transfer's first piece gives the folder's size. The receiver claims what is left at each piece, and stops at the reserve. The copy's alert names the room that it lacks, and it asks for no other backup for five minutes unless that room comes free. A scrub claims its copy too.

## Cost

A transfer no longer uses the reserve.

## Test

`FolderTransferTest.aFolderThatCannotFitIsRefusedAtItsFirstPiece`.
