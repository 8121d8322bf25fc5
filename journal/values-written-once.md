# Writing a value once on each node

## The problem

With three copies, `main.json` put about 2,050 bytes on the device for each write of 146 bytes. The disk gives quick syncs only up to 350 or 400 MB/s,
so it was full at 180,000 writes/s. No format was wasteful ([bytes to the disk](bytes-to-the-disk.md)). Each node simply wrote each value twice: to its log or its received frames, and then to its engine.
The goal was 1,300 bytes.

## Counting

`write_bytes` in `/proc` was the first tool, and it is useless here. It counts a whole large folio each time that one is dirtied, and made a queue's log look 17 times its real cost.
The figures below come from `perf record -e block:block_bio_queue` on the bench's own processes, summed by store and thread. They hold on a busy machine.

The run was `main.json`'s mix with one shard a store, three copies, no preload, and 40,000 writes/s for 55 s. At that rate the costs of a sync weigh more than at 200,000.

| Device bytes a write | Before | After | What sets it |
|---|--:|--:|---|
| The append log, on four nodes | 337 | 60 | |
| Blob packs, on four | 75 | 0 | |
| RocksDB's tables, on three to five | 441 | 445 | About 110 once they borrow too |
| Lucene | 34 | 30 | |
| Replicas' received frames | 239 | 240 | The values |
| The logs' data blocks | 752 | 765 | 625 of records, and the block that two syncs share |
| The logs' metadata | 128 | 151 | 0.8 to 1.5 blocks a sync |
| Zeros ahead of the logs | 394 | 231 | Mostly the first 15 MiB of each log. This change did not touch them. |
| The authority | 167 | 213 | Its syncs |
| The bench's history | 58 | 57 | |

The first two rows are the first two changes, and the key-value store came third. The others moved with the machine's load, or with other work.

These are single runs of a short `main.json` at 200,000 writes/s, on quiet machines, with no violation. The first is from another machine than the other two.

| Written once | Device bytes a write | p50, ms | p99, ms | A separate probe's longest sync, ms |
|---|--:|--:|--:|--:|
| Nothing | 2,229 | 20 | 226 | 194 |
| The append log and blobs | 1,915 | 22 | 176 | 44 |
| Those, and a trial of the key-value store | 1,645 | 13 | 76 | 18 |

## The design

An engine *borrows* a segment of the log: it makes a hard link to it, and stores where each value lies and its checksum. Frames carry their place from the log to the engine (`Frame.Stored`),
so a primary, a follower and a replica all work alike. Whatever arrives with no place is written as before. That covers a log on another file system, an only copy, a feature level below 6,
values under 32 bytes (512 for blobs), and a replayed batch from which the gate has removed a record.

| Choice | Alternative, and why not |
|---|---|
| **A purge gives every segment back.** It moves the live values into the engine's own file, and drops the links. | Purging the shared file once for both would need the engine's places to move with it. A segment also holds rows that the engine never applied, so the engine cannot tell that one is clean. A purge rewrote nearly every segment of the append log already, so this adds no write. |
| **The append log keeps a record for each row**, of 35 bytes against 187, with the subject and key. | An index alone would save about 35 bytes a write more, and a read for each row. But a log's record has no checksum or offset of its own, and sweeps, counts and patrols would all depend on the log's blocks. Now a bad value does not stop its own erasure. |
| **The record's numbers are varints.** | The old fixed header with a place added would take 19 bytes more, or 34 for each write. |
| **A link is named by the first offset that was borrowed from it.** | With a counter, each record needs the file's number, and a start needs a list to find the links that a crash left over. |
| **A blob's segment is an ordinary pack.** | The collector already replaces any pack with bytes that no row names, and a segment always has some. |
| **A backup copies the segment that is still being written.** | A link would go on gaining later rows. After a restart a backup of blobs may still link to that one segment. It then holds later rows unseen, and it is listed for their erasures all the same. |

### What the log gives up

- It does not reuse a file that has another name. So a lending log appends for good, and each sync writes about 0.7 more blocks of metadata. A new cluster's log did so anyway until it passed 1 GiB.
- It withdraws a segment's offer before it replaces or retires the file (`Loan`). Otherwise a frame that was read before a purge could be looked for in the new file, or a link could appear just after the log had found none.
- It lends only once it is purged of all that the data is (`LendingRule`). We first missed this. Data that is restored from a scrubbed backup replays an unpurged log, and would have linked erased bytes back in under a purge mark that denied them.
  A replica likewise lends no file whose frames it sifted with fewer fences than its data's purge had.

### A bad block

One block can take a row from a copy's log, data and backups together. The other two copies have it. A backup or a failed purge finds the damage, and the copy then mends itself (`Mending`):

1. If it leads, it gives way to a follower that has found no damage. Followers say so in each answer, so a shard with three damaged copies is not passed round.
2. It has its log leave the present segment, since a start gives up a log whose last segment is damaged.
3. It has the primary show a sound backup beyond that, fetches it, and reads all of it. It follows meanwhile.
4. It swaps in the rows, backs them up, and drops its older backups and the log before them.

The first plan was to rebuild the copy as one with a damaged log is rebuilt. That gives up the log, so the copy counts as a lost disk, and two that did so at once could lose a write.
It would have needed a turn from the authority. Keeping the log needs none, and `BorrowedValuesTest` mends two copies at once.

For a while the test of a follower with a damaged segment used a queue, which borrows nothing. That hid the regression, and it is back on the key-value store.

### A cut of the log

A start or a new primary can cut the log's last segment. If damage had passed for a torn write, that took bytes which an engine or a backup still needed, and `LendingTest` showed both ways.
The log now goes on in a copy of the file if another name shares it. Always copying would cost up to 8 MiB for each copy at each start, so a tail of only zeros and a sync mark is cut in place.

### On a cluster

Two runs of the bench had three copies and a purge every 12 s: one of the append log and blobs, and one of the key-value and search stores. Each met kills, restores, old and empty disks, a destroyed primary and a split.
Neither had a violation. The machine was badly overloaded, and the splits of stores of 200 and 100 MB took three and four minutes to drop the other half's rows. We did not compare that with a store that borrows nothing.

## What it costs

One engine in one thread, 4M rows of 32 to 400 bytes, subjects at a Zipf exponent of 0.9, and a purge of 100 subjects. One run each on a busy machine, so the times are CPU time.

| | Append log | Borrowing | Key-value | Borrowing |
|---|--:|--:|--:|--:|
| Bytes written for a row | 198 | **46** | 179 | 41 |
| Bytes written by the first purge | 209 | 209 | 174 | 212 |
| Applying a row, ns | 762 | 702 | 1,204 | 844 |
| A page of 32 rows on average, µs | 50 | 90 | 51 | 94 |
| The same from a cold cache: reads, and kB | 34, 176 | 64, 234 | 2, 28 | **34, 137** |
| Scanning a row, ns | 269 | 279 | 870 | **2,121** |
| Checking a row before a backup, ns | 392 | 385 | 57 | 52 |
| Purging a row, ns | 935 | 1,247 | 1,045 | **7,372** |

A page of the append log takes a second read for each row until the row's first purge. At `main.json`'s rate of reads that is about 0.1 core.

## The key-value store borrows within a bound

A table is in the order of keys, and not of the log. So its purge reads the values at random, and must put them back through the memtable (`ValueMover`),
because RocksDB's Java API has no compaction filter, and an ingested file would override newer writes. **The second write is put off to the purge, and what is saved is its merges and that purge's rewrite.**

We first rejected this for that reason. Two things changed the decision.

- On a quiet machine one trial was the only run with no slow spell on the disk. It took the product from just over the disk's limit to just under it.
- The trial's worst costs came from having no bound. An hour of one of `main.json`'s shards is 22 GB, and reading that at random from a cold disk would miss the purge's deadline. Overwritten values would also pile up in a store with no erasures.

So a copy borrows at most 256 segments, or about 2 GiB, and then writes its values as before until the next purge. That is five minutes of a `main.json` ledger shard at 200,000 writes/s.
**A longer run at that rate goes back to about 1,930 bytes a write.** At 1M writes/s over 400 shards, a shard takes 1.5 GB in an hour, and the bound is never met.

With *m* merges between purges, and *n* of the moved rows afterwards, a row cost 177 × (2 + *m*) bytes and now costs 42 × (2 + *m*) + 177 × (1 + *n*). That is arithmetic, except for the first line:

| Merges | Before | Now |
|---|--:|--:|
| None, as measured above | 353 | 253 |
| Two before, and one after, as for a shard that takes 2,500 rows a second | 708 | 522 |
| Two before, and two after | 708 | 699 |

The price is CPU, and reads from a cold cache. Moving a row takes 5 to 6 µs, with a flat profile, or about 12 CPU-s for a million of `main.json`'s writes. It is paid at the purge's pace, and **a run with no purge does not show it**.
A page of rows that are younger than the last purge takes a read for each row. Older rows lie in the table as they always did.

| Choice | Alternative, and why not |
|---|---|
| **At the bound it stops borrowing.** | Moving the values then would scan the whole table for each 2 GiB, and write 22% more than before. |
| **A purge rewrites the table first, and moves the values afterwards.** | The other order writes them twice. |
| **A move looks the row up again**, while sweeps and that row's staged changes are held back. | Without that it would undo a write, or bring back a swept row. The trial wrote out the staged changes for each subject, and took 9.4 µs a row. |
| **Each segment has a checksum of its own**, for the check before a backup (`SegmentSums`). It is summed as the values are borrowed. | Reading every value at random takes 2 µs a row, five times in a row's life. Summing at the flush would bless a block that had gone bad since. A wrong sum leads to the exact reading, so damage to an overwritten value raises no alert. |
| **A place names its segment.** | The append log finds it by the row's offset. But RocksDB flushes by itself, so a replay can borrow anew for offsets that flushed rows still use. |
| **Values return to the table.** | Left in the segments for good, every page and export would read at random, and overwritten values would need a collector. |

## The cheap bytes were not cheap

| Bytes | Finding |
|---|---|
| The block that two syncs share | It costs 4 KiB a sync. Padding each frame to a block would halve that, but turn blocks that are written again into new ones, which are what this disk is slow at. Java's direct I/O aligns to 4 KiB. |
| Metadata | A log that overwrites zeros still wrote 0.8 blocks a sync. That fits an ext4 with no journal writing the inode for its changed time. Only fewer syncs would help. |
| Zeros | They save 0.7 blocks a sync, so in bytes they pay only below about 3 KiB a sync. But [the disk counts requests](requests-to-the-disk.md), and there they pay much longer. |
| A replica's received frames | They keep a replica that has crashed from falling back by 30 s, and a repair may need those rows. They are now the replica's only write of a value. |

## The roofline, and what stands in the way

By arithmetic from these counts, at 200,000 writes/s:

| | Bytes a write |
|---|--:|
| One write of each record on each node | 860 |
| The append log's records and indexes, and Lucene | 115 |
| RocksDB's keys and places | 110 |
| Syncs of 36 logs and the authority, beyond their records | About 400 |
| Zeros, and the bench's history | About 140 |
| In all | About 1,625 |

The finished key-value change was not measured at that rate. Its row has one byte more than the trial's.
The goal of 1,300 is missed by a quarter. It allowed 150 for the syncs, and 65 for the last row. Without those two rows the product writes 1,085 bytes, against a floor of 860.
A sync costs 7 to 10 KiB whatever it carries, so what is left is to sync less often, or to have the shards of a node share a log.

Over more than an hour, all of this is small beside the purge, which rewrites the whole store each time. The next large gain is a purge whose writes follow the erased rows.
For the append log that could be zeroing their values where they lie. Backups share those files, so they would have to accept a blank value for a swept row.

## One way to replicate: what was joined, and what was not

Copies and replicas share the segment, the loan and the way into the engine. Seeds, moves, mending and both kinds of repair take in a folder by one call (`FolderTransfer.fetch`).
An only copy and a replica replay their logs at a start by one (`Replayer.replayAll`).

Three more steps were planned. Each was worked out against the code, and none was built, because **none lets the source shrink while 0.5.0 must upgrade with no stop**. The stored formats and both streams therefore stay as they are.

| Step | What it would delete | Why it does not |
|---|---|---|
| Give a replica a `WriteLog` | `Redo` and `FrameRing`, about 240 lines | Below level 6 the folder must stay one that 0.5.0 opens, and its reader must stay for good. Writing that same folder through `Appender` saves about 70 lines. But a replica would then stop at a failed write that it now repeats, and its purge would rewrite files that it now deletes. |
| Feed it with `Feed` and `LogReceiver` | `LogFeed` and half of `Follower`, about 400 lines | During an upgrade a replica of either release follows a primary of the other, so both ends of the old stream must stay. A replica also keeps its own rules for being ahead of its primary, and for serving alone. |
| Make an only copy a set of one | `PrimaryLog`, `LogWitness` and half of `CopyLog`, about 500 lines | Its epochs would need numbers, and so a feature level, with the old way kept below that. `takeover.pml` must first learn that an only copy stays out where a follower would be rebuilt. |

So each takes two releases: one that has both ways, and one that deletes the old. Begin with the last, which deletes most, and only when the second release is certain.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

Records stay bytes until they reach the engine (`Records`). A follower or replica first passes them through its own gate.
The append log, the blob engine and the key-value engine take each row straight out of the frame (`Changes`), and the others make objects on their own thread.

| A value is written to | On | Until |
|---|---|---|
| The write log | Each copy | Backups cover it. Its segment is then overwritten, unless the engine has borrowed it. |
| The node's journal (`NodeJournal`), whose one sync stands in for those of all the logs | A node of over four copies, for syncs of up to 32 KiB | The logs are synced, which is after 64 MiB or at a purge. A start copies it to the logs. |
| The received frames (`FrameRing`) | Each replica | The next checkpoint. Up to 256 MiB of those files are kept and overwritten, and a purge deletes them. |
| The engine's files | Each copy and replica | It is deleted or erased, and then purged |

**A value is written once on each node, until a purge.** The engine *borrows* the log's segment as a hard link, and stores only the value's place and checksum (`BorrowedSegments`, `Packs`).
The next purge moves the values into the engine's own files, and drops the links. A blob of over 1 MiB has its own file beside the log, which the engine links to for good.

A value is written twice in these cases:

- The store is a queue.
- A key-value or search copy has borrowed 256 segments, or about 2 GiB, since its last purge.
- The shard has one copy, which only its log can repair (`LendingRule`).
- The log and the data are on different file systems.
- The log has not been purged since the copy was rebuilt from another, or restored from a scrubbed backup.
- The value is shorter than 32 bytes, or than 512 in a blob store.
