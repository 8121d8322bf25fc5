# hunches-8: an archive that was set on emptied disks let old disks undo an erasure

**Found by** an independent tester who ran the project's own leads.

**How it showed.** With the only store down, an archive was set, and two of the three rolling restarts were on emptied disks. An erasure got 202. All members were then put back to before the archive, and the erased row was served.

**Cause.** `ArchiveDebut` took a disk with no record for one that had never had another setting, so the archive stood in for the store nodes at once.

**Fix.** An empty disk vouches for nothing. The archive counts at once only if the disk says that it has counted before. It also counts if the member had caught up before any store node first started, since every mark is then from after it was set.

The first fix had no such exception, because a new cluster's store nodes witness within a second or two. `LastArchiveTest` then failed once in ten cases. It killed the only store within that time, two members' archives never came to count, and no erasure was acknowledged.

Keeping the record in the replicated state would spare a new member the wait. It was not built, because it needs feature level 7 and would leave the bug open until the raise.

**Test.** `ArchiveDebutTest.anArchiveCountsAtOnceOnlyIfTheDiskSaysThatItHasCounted`.

**Cost.** A new or emptied member's archive does not count until enough store nodes have been up together once.
