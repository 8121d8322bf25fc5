# Folders that are copied to a new host go unnamed

## Found by

A review of the manual's caveats and of this journal.

## How it showed

The manual said that no certificate names the old folders.

## Cause

The disk's id was copied with them.

## Fix

The spool's `home.json` records the host. On another, each copy draws a new disk id and renumbers its backups, so the old disk is written off.

## Cost

A machine that only changes its address has a disk named that it did not leave.

## Test

`NodeHomeTest.foldersThatAreCopiedToAnotherHostAreAnotherDisk`.
