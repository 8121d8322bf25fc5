# block-1: a bad block in a RocksDB table ends the node, again after each start

A copy now mends itself if a purge, a sweep or a merge meets the block.

**Seen** on real processes. One bit was flipped in the only table file of a stopped follower of a key-value store with three copies, and a purge followed its start.
The node exited within 7 s of each of three starts, and raised no `damaged_rows`. The other two copies took every write. With its data folder moved away it came back in sync, with all 50 rows of the damaged block.

In another run the bad block held an erased subject's row. The sweep then failed, with `sweep_failing`, and no purge ran. The node lived, but had not mended itself after 45 s, and the erasure stayed partial.

**Cause.** After a merge meets a bad block, RocksDB fails every write until it is opened again. The next checkpoint or write to the engine then ends the process.
In the exit whose log we read, that was the checkpoint with which the copy closes its rows to replace them (`WritableCopy.replace`). In the second run nothing had the rows read, since only a backup or a failed purge did that.

## What is fixed

| Case | Fix | Its test in `DamagedTableTest`, without the fix |
|---|---|---|
| A purge meets the block. | `Rocks.purge` first verifies the tables' checksums. It then fails before any rewrite, and RocksDB goes on taking writes while the copy is mended. | The process exited with 70. |
| A sweep meets it. | A failed sweep has the rows read, as a failed purge does. | The copy was not mended in 60 s. |

Both tests have three real copies in one process, with a scripted authority. The runs on separate processes were not repeated.

The first idea was to skip the last checkpoint in `replace`. It was not built, because it helps only an idle shard: the copy follows while it fetches the backup, and any write that reaches RocksDB in that time would still end it.

**Cost.** A purge reads its tables once more, and that reading is neither paced nor stopped by a clean stop, like a backup's. This was not timed.
A purge that fails, as for lack of room, is tried again after 5 s, and reads the tables each time.

## A merge

RocksDB's `paranoid_checks` decide whether a merge that meets corruption fails every later write. They are now off. The merge still verifies each block and fails, its inputs stay whole, and RocksDB tries it again. `FailedMerges` notes that, and the copy has its rows checked and mends them.

Two other things went with that option. A start no longer noticed a missing table file, so `Rocks` checks that itself. And a failed flush is no longer final. `FailedWrites` ends the process on one, except in a scratch copy, which therefore keeps the checks.

An only copy repeats the failing merge until it is restored. A bad block that one of Lucene's merges meets was not tried.

**Test.** `HaltTest.aTableTakesWritesAfterAMergeMeetsABadBlock`, which was expected to fail, and `aTableThatHasLostAFileDoesNotOpen`.
