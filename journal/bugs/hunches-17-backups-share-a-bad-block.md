# One bad block took a row from the data and both backups

## Found by

An independent tester who ran the suspicions from a reading of the code.

## How it showed

One bit flipped in an only copy's table file. All three files that had the row were one inode, so no restore could bring it back.

## Cause

Backups on the data's file system were hard links to its files.

## Fix

An only copy's backup gets a copy of each file that has another name.

## Cost

Each backup writes the whole store, and takes that much disk. A backup is due when the log has grown by a quarter of the store, so that can be four more bytes written for each byte of log, within the disk's budget. This was not measured.

## What failed or is left

Backups could share files with each other, which would write far less. But nothing reads an old backup, so a bad block would pass unnoticed from each to the next.

On a disk with no room for the copy, the backup shares the files and the node logs an error. With no backup at all the log would grow until writes were refused.

## Test

`OnlyCopysBackupsTest`.
