# A blob store could not purge on a disk that was over half full

An independent tester of storage saw it in the code, and a test of the engine showed it. A purge copied the live blobs out of every pack with an erased byte before it deleted any pack.
Small blobs share packs, so that could take as much room as the whole store. The purge then failed with "No space left" each time, and the erased bytes stayed.

`Collector` now works in rounds, emptiest packs first. Each round takes what fits half of the free space, or else one pack, and deletes those packs before the next begins.
A round reads the index twice, so a purge on a tight disk takes longer.

The test is `CollectorTest.aPurgeNeedsRoomForOnlyOnePack`. It was seen to fail without the fix.
