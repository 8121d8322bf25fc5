# hunches-8: an archive that was set on emptied disks let old disks undo an erasure

**Found by** an independent tester who ran the project's own leads.

**How it showed.** With the only store down, an archive was set, and two of the three rolling restarts were on emptied disks. An erasure got 202. All members were then put back to before the archive, and the erased row was served.

**Cause.** `ArchiveDebut` took a disk with no record for one that had never had another setting, so the archive stood in for the store nodes at once.

**Fix.** An empty disk vouches for nothing. The archive counts at once only if the disk says that it has counted before. A new cluster needs no exception, since its store nodes witness within a second or two.

Keeping the record in the replicated state would spare a new member the wait. It was not built, because it needs feature level 7 and would leave the bug open until the raise.

**Test.** `ArchiveDebutTest.anArchiveCountsAtOnceOnlyIfTheDiskSaysThatItHasCounted`.

**Cost.** A new or emptied member's archive does not count until enough store nodes have been up together once.
