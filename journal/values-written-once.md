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
| RocksDB's tables, on three to five | 441 | 445 | The values, a second time |
| Lucene | 34 | 30 | |
| Replicas' received frames | 239 | 240 | The values |
| The logs' data blocks | 752 | 765 | 625 of records, and the block that two syncs share |
| The logs' metadata | 128 | 151 | 0.8 to 1.5 blocks a sync |
| Zeros ahead of the logs | 394 | 231 | Mostly the first 15 MiB of each log. This change did not touch them. |
| The authority | 167 | 213 | Its syncs |
| The bench's history | 58 | 57 | |

The first two rows are this change, which saves about 350 bytes. The others moved with the machine's load, or with other work.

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

One block can now take a row from a copy's log, data and backups together. The other two copies have it. The next backup finds the damage, and the alert's advice still works:
with its data folder moved away, the copy passes over its damaged backups and is rebuilt from another. `BorrowedValuesTest` does that with a whole log and a trimmed one.

Damage to the log alone used to mend itself, and now needs an operator if it hits a live value. The number of blocks whose loss needs one has not changed.

## What it costs

One engine in one thread, 4M rows of 32 to 400 bytes, subjects at a Zipf exponent of 0.9, and a purge of 100 subjects. One run each on a busy machine, so the times are CPU time.

| | Append log | Borrowing | Key-value | Borrowing (not kept) |
|---|--:|--:|--:|--:|
| Bytes written for a row | 198 | **46** | 179 | 40 |
| Bytes written by the first purge | 209 | 209 | 174 | 208 |
| Applying a row, ns | 762 | 702 | 1,196 | 710 |
| A page of 32 rows on average, µs | 50 | 90 | 39 | 68 |
| The same from a cold cache: reads, and kB | 34, 176 | 64, 234 | 2, 28 | **34, 136** |
| Scanning a row, ns | 269 | 279 | 587 | **1,657** |
| Checking a row before a backup, ns | 392 | 385 | 45 | As a scan |
| Purging a row, ns | 935 | 1,247 | 1,550 | **9,362** |

A page of the append log takes a second read for each row until the row's first purge. At `main.json`'s rate of reads that is about 0.1 core.

## The key-value store keeps writing twice

[The trial](alternatives/key-value-borrows.patch) stores a place in each RocksDB row. It lacks the rules for crashes, and was built only to be measured.
It would save about 370 bytes a write for as long as a benchmark runs. We did not keep it, because **the write is only put off**.

- The append log's rows lie in the log's order, so a purge reads the segments straight through and writes each value once. A table is in the order of keys. Its purge reads every value at random,
  and must put it back through the memtable, because RocksDB's Java API has no compaction filter and an ingested file would override newer writes. Those rows are then merged as any others are.
- With *m* merges between purges, a row costs 177 × (2 + *m*) bytes now, and 42 × (2 + *m*) + 177 × (1 + *m*) with borrowing. That is 26% less with no merge, and the same with two.
- An hour of one of `main.json`'s shards is 22 GB. Random reads of that from a cold disk would miss the purge's deadline, and overwritten values would pile up in a store with no erasures.
  So borrowing needs a bound of a few GB. Past it, after about five minutes at that rate, each row costs 22% more than now.
- The purge took six times the CPU. That is about 16 CPU-s for a million of `main.json`'s writes, where the servers take 80. We think that a careful version could come to 3.5 µs a row.

Leaving the values in the segments for good was not built. A subject's page would always be a read for each row, an export would read the store at random, and overwritten values would need a collector.
For values this small that is a worse store.

## The cheap bytes were not cheap

| Bytes | Finding |
|---|---|
| The block that two syncs share | It costs 4 KiB a sync. Padding each frame to a block would halve that, but turn blocks that are written again into new ones, which are what this disk is slow at. Java's direct I/O aligns to 4 KiB. |
| Metadata | A log that overwrites zeros still wrote 0.8 blocks a sync. That fits an ext4 with no journal writing the inode for its changed time. Only fewer syncs would help. |
| Zeros | They save 0.7 blocks a sync, so in bytes they pay only below about 3 KiB a sync, and a log drops them at 8. The difference is about 40 bytes a write at 200,000/s. It buys the quiet logs a sync that is 0.5 ms quicker, so it stays. |
| A key-value replica's received frames, 143 bytes | They are what keeps a replica that has crashed from falling back by 30 s, and a repair may need those rows. They overwrite the same blocks. |

## The roofline, and what stands in the way

By arithmetic from these counts, at 200,000 writes/s:

| | Bytes a write |
|---|--:|
| One write of each record on each node | 860 |
| The append log's records and indexes, and Lucene | 115 |
| RocksDB, of which 75 would stay if it borrowed | 445 |
| Syncs of 36 logs and the authority, beyond their records | About 300 |
| Zeros, and the bench's history | About 130 |
| In all | About 1,850 |

The goal of 1,300 assumed that the key-value store would borrow, and that syncs cost 150. Even with the trial it would be near 1,500.

Over more than an hour, all of this is small beside the purge, which rewrites the whole store each time. The next large gain is a purge whose writes follow the erased rows.
For the append log that could be zeroing their values where they lie. Backups share those files, so they would have to accept a blank value for a swept row.

## One way to replicate: what is left

Copies and replicas now share the segment, the loan and the way into the engine. They still have two feeds and two logs. These steps can each land alone:

1. **Give a replica a `WriteLog`.** It is trimmed at each checkpoint and not at each backup, and is purged by `LogPurge`. `LogApplier` then replaces `Redo`, and `FrameRing` goes.
   The lineage, which a replica already keeps beside its data, becomes the log's. `ReceivedLog.Reader` stays, to take in the folders of earlier releases at the first start.
2. **Feed it with `Feed` and `LogReceiver`**, as a follower that `CommitRule` never counts and that is sent only committed frames. `LogFeed` and most of `Follower` go.
   Two rules must stay its own: it stops when it is ahead of its primary, where a follower would be cut back, and `ServedMark` decides whether it serves alone. The old stream must be served for as long as the last release's replicas may connect.
3. **Make an only copy a set of one.** `CopyRole` then replaces `PrimaryLog`, and the commit marks replace `LogWitness`. Extend `takeover.pml` first, since an only copy must stay out where a follower would be rebuilt.
   The epochs of an only copy have the number 0 today, so this needs a feature level.
4. **Fetch a folder in one way**, for `Reseed`, `Salvage`, `Donation` and `GrpcPrimaryLink`. Only then rename the packages.
