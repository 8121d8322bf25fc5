# One lagging archive cleared the whole authority on old disks

## Found by

An independent tester of backups and recovery.

## How it showed

Every machine was put back. The node whose archive lacked an erasure cleared itself and then the others, and the subject was served.

## Cause

Each node checked only its own archive.

## Fix

A node asks every member for its archive's last mark (`ArchivePoll`). It needs a majority of them, waits 3 s for the rest, and checks the newest.

## Cost

A start of the whole authority needs most archives, where one was enough. A change that only a minority had archived goes unnoticed until one of those archives can be read.

## What failed

Reading the other nodes' folders was rejected on paper. Reading a file cuts off its torn end, and hosts may have separate volumes.

## Test

`ArchivePollTest`.
