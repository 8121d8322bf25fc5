# block-1: a bad block in a RocksDB table ends the node, again after each start

**Seen** on real processes. One bit was flipped in the only table file of a stopped follower of a key-value store with three copies, and a purge followed its start.
The node exited within 7 s of each of three starts, and raised no `damaged_rows`. The other two copies took every write. With its data folder moved away it came back in sync, with all 50 rows of the damaged block.

**Cause.** After a merge meets a bad block, RocksDB fails every write until it is opened again. The next checkpoint fails, which ends the process ("Cannot take a checkpoint").
In the exit whose log we read, that was the checkpoint with which the copy closes its rows to replace them (`WritableCopy.replace`). So the mending that [the manual](../../docs/faults.md#built-in-stores) describes never ends.

In another run the bad block held an erased subject's row. The sweep then failed, with `sweep_failing`, and no purge ran. The node lived, but had not mended itself after 45 s, and the erasure stayed partial.

**Not tried.** An only copy, the other engines that use RocksDB, and a merge that no purge began. Rows that are about to be replaced may need no last checkpoint, which would be the first fix to try.

**Test.** `HaltTest.anEngineTakesWritesAfterAPurgeOfADamagedTable` is expected to fail.
