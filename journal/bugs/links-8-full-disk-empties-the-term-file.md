# links-8: an election on a full disk left a member unable to start

## Found by

An independent tester of cut links and full disks.

## How it showed

`raft-meta` or `raft-meta.conf` had no bytes, and every start ended with status 70, even with room on the disk.

## Cause

Ratis 3.3.1 renames its draft over the good file even after the write has failed.

## Fix

`RaftMetaFiles` mends both before a start. The term comes from the log, with its vote spent, and the start-up gate covers any later term or vote. A configuration that was cut short is deleted, and Ratis reads it from the log.

## Cost

None.

## Test

`RaftMetaFilesTest`.
