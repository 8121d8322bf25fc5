# backup-1: an only copy's backup took the room of its writes

**Found by** an independent tester of the fixes to the stores. No release has it.

**How it showed.** Four only copies of 143 MiB in all served with 235 MiB free. After a backup, a write of 5 bytes got 429 for 30 s.

**Cause.** The fix of hunches-17 gave a backup its own files if they fitted above the disk's reserve. Writes stop earlier, at the reserve plus what each shard's log and next flush may take.

**Fix.** A backup takes its own files only if twice that much stays free. Otherwise it shares the data's, and the node logs an error.

**Test.** `OnlyCopysBackupsTest.shareTheirFilesRatherThanTakeTheRoomThatWritesNeed`.

**Cost.** On a tight disk, backups share their files a little sooner.
