# A published write was called unpublished

**Found by** an independent tester of Iceberg.

**How it showed.** An erasure stayed partial for a write that had been published. Publishing it as advised doubled its rows.

**Cause.** An earlier round had cut a hole in the history between that write and the head.

**Fix.** An expiry takes [an unbroken oldest part](../iceberg-history.md), and a staged write with its publication. The status never advises publishing.

**Test.** `HistoryTest.aPublishedWriteGoesWithItsPublication` and `noSnapshotOfMainIsCutOffFromItsHead`.

**Cost.** Clean snapshots that are older than a dirty one go too. A write that 0.6.0 has already cut off still looks unpublished, and its owners must expire it.
