# What a write costs the disk, and reusing log segments

## The problem

With three copies, a write of about 160 bytes cost 2,700 at the device. One earlier measurement had the device fall to 500 MB/s.
All figures are from 32-vCPU EPYC virtual machines with ext4, mounted with `discard` and without a journal.

## Where the bytes went

A script listed every node's files each second, during 33 s of a short `main.json` at 200,000 writes/s. The device took 535 MB/s.

| | MB/s | Bytes a write |
|---|--:|--:|
| Write logs, three copies | 129 | 645 |
| Zeros, written ahead of those logs | 129 | 645 |
| RocksDB's tables, on up to five nodes | 94 | 470 |
| The append log's records and indexes, on four | 75 | 375 |
| Replicas' logs of received frames | 48 | 240 |
| Blob packs and Lucene | 22 | 110 |
| The rest: blocks that two syncs share, metadata, and other users of the machine | 38 | 190 |

No format is wasteful. A value has 146 bytes on average, its log record 170, and its row in an engine 177 to 203. The cost is the
number of places: about four logs and four and a half engines. The bench's values are random, so compression would gain nothing there.

## What the disk can do

`testing/bench/disk` on a quiet machine, one run. First, 36 logs that each sync 250 times a second, all at the same moments:

| How | 4.5 KiB a sync: ms, CPU µs, device kB | 64.5 KiB: ms, CPU µs, device kB |
|---|---|---|
| Append | 1.7, 153, 16 | 2.7, 183, 76 |
| Append, direct | 1.6, 148, 13 | 2.3, 144, 72 |
| Into space from `fallocate` | 1.5, 132, 12 | 2.3, 164, 74 |
| Overwrite | 1.2, 111, 11 | 1.8, 116, 72 |
| Overwrite, direct | 1.4, 104, 7 | 1.6, 104, 67 |

Then ten writers of 1 MiB at a time:

| What | Offered, MB/s | Taken in each 5 s | A sync's p99, ms |
|---|--:|---|---|
| The same 6 GB again and again | 1,200 | 1,200, seven times | 2 to 5 |
| New files | 900 | 900, 853, 521, 518, 540, 523, 900, 900, 900, 651, 480, 481, 473, 492 | 3 to 5 while it kept up, otherwise 23 to 47 |

**This disk's limit is on distinct blocks, and not on bytes.** That fits a host that caches writes and drains them at 500 MB/s, which we could
not see from inside. We had expected the zeros to be a quarter of the problem. They are none of it here, because the log writes over
them within seconds. They do count on a disk whose throughput is capped.

Files grow by 1,845 bytes a write. So by arithmetic this disk sustains 270,000 writes/s with three copies, and 350,000 at its mean over 70 s.

## Options

| Option | Verdict |
|---|---|
| **Reuse the files of dropped segments** | Chosen. It gives an overwrite's sync with no zeros, and frees no blocks. |
| Direct I/O | Not built. Overwriting is the gain, and direct I/O adds little to it. Java aligns to 4 KiB, so it would not save the bytes above. Readers would lose the page cache, and every sync mark would be a write. |
| `fallocate` | Not built. Java 17 has no call for it, and it is hardly better than appending. |
| Trim the log sooner, so that a new cluster reuses too | Rejected. The last 1 GiB is what lets a follower or replica return without a reseed. |
| The append log points into the write log's segments | [Built later](values-written-once.md), for three copies. By arithmetic it saves 175 to 335 bytes a write, or 10 to 18% of the new blocks. One bad block would then take a row from the data, its backups and the log together, and the log is what repairs the other two. The log may also be on another disk. |

Nothing is trimmed until a log passes 1 GiB. In `main.json` at 200,000 writes/s that takes two minutes, so **reuse does little or
nothing for a capacity run on a new cluster**. It is for every cluster that has run longer.

## Zeros, until there is a file to reuse

Appending costs the device 4 to 5 kB more for each sync, whatever its size. Zeros cost as much as the sync carries. So the rate above
which a log goes without them fell from 8 to 2 MiB/s, which is 8 KiB a sync. At 200,000 writes/s the ledger's and the warehouse's
logs had been just under the old limit. By the first table, this saves about 560 of the 645 bytes of zeros.

It is a trade. By the second table those syncs take 0.5 to 0.9 ms longer until reuse begins. One run with a limit of 1.5 MB/s took 1,775 bytes a write,
against 2,015 to 2,718 in three with the old one. Other tenants swamped the host in all four, so the engines lagged and the figures
are too low. **The cost in latency was not measured on a cluster.**

## Keeping old records out

A reused file is full of sound frames, and some hold erased subjects' rows.

- A frame header's checksum now covers its segment's number. The version that says so is in the file's header, which has no checksum.
  One flipped bit could have turned 3 into 2, and made every frame look like a torn write. So version 3 stores the number inverted.
- The first plan had a purge look past the last frame of every segment. Instead a segment is now left only after a frame has passed its
  end, or else it is cut short first. Old bytes can then be in three places only: the files that wait, the next segment and the current one.
- A purge clears those last, and in that order. A segment can be dropped before the purge has reached it, and a file moves only that way.

`LogReuseTest` writes, trims and purges at random through 400 power cuts, and searches the disk's bytes. Five mutants cover these rules.
A real node also took 2.9 GB of 16 kB values, and was killed while it was reusing files. The bench found no violation. Its log first dropped a segment at about 1.5 GB.

## The engines' CPU, which was left alone

The plan was to let engines take batches as bytes. `perf` on eight nodes at 150,000 writes/s, on a busy machine, gave no reason to. The engine threads' largest items
were the kernel clearing new pages (11%), one spot inside RocksDB (6%), staging rows (6%) and remembering stamps (7%). Decoding was not among the first 45.
At higher rates that proved wrong, and [they now take bytes](records-as-bytes.md).

## Bursts and frees

With folders in memory, `main.json` had a far shorter tail than on the disk. Reading the code gave two causes, and a trace gave a third.
The trace was `perf record -e block:block_bio_queue` on a cluster of seven store nodes, for 33 s at 111,000 writes/s, once the first two were mended.
**None of the three was timed by itself.**

| Cause | What it did | Now |
|---|---|---|
| A replica's received frames | They took 240 bytes of new blocks a write. Each checkpoint then freed one file at once, of up to 200 MB by arithmetic. | They go to 8 MiB segments that are overwritten in turn (`FrameRing`). In the trace, no thread freed more than 0.1 MB in 10 ms. |
| The bench's own history | It was never synced. By its defaults the kernel then writes half a minute of it at once, which is about 150 MB at 200,000 writes/s. | It is synced in steps of 256 KiB. |
| The witnessed mark | Its file was emptied before each save, which freed a block. That was 37 of the trace's 45 discards a second. | It is overwritten in place. |

The rest of the trace:

| Threads | Data, MB/s | Metadata, MB/s | Syncs a second | Most in 10 ms, MB |
|---|--:|--:|--:|--:|
| Six write logs | 27.7 | 6.1 | 1,028 | 1.4 |
| RocksDB's flushes | 19.4 | 0 | 4 | 2.1 |
| The append log's sealer | 9.4 | 0 | 4 | 17.4 |
| One replica's received frames | 6.8 | 0.1 | 15 | 2.0 |
| Blob packs | 3.4 | 0 | | 2.1 |
| Lucene | 1.8 | 0 | 2 | 6.3 |
| Zeros for the logs | 1.3 | 0 | 7 | 4.2 |
| The authority | 0.9 | 0.8 | 214 | 0.1 |
| Sweeps and their counts | 0.4 | 0.4 | 104 | 0 |

A log's sync writes 1.45 blocks of metadata. The sealer's index is the largest burst that is left.

### Why the received frames stay

Dropping them would save their 240 bytes, and a primary with three copies rarely needs a replica's help. But a replica that crashed would then fall back by up to
30 s, and it may hold the last copy of those rows. Using `WriteLog` itself would have brought epochs and a lineage that a replica does not need.
So `FrameRing` shares only the segment's format.

Any of its files may hold old records. A purge does not look inside them. It condemns every file that exists when it begins, and those are deleted
once its checkpoint covers them. Two mutants cover that, and the simulation's segments are small enough to be reused.

## Large blobs

A blob of over 1 MiB was written to a side file of the log, and then copied into a pack. With three copies and a replica, that made eight writes.
`large-blobs.json` sends about 60 MB/s of blobs, and by arithmetic they asked about 480 MB/s of this disk.

The engine now links to the side file, which leaves four writes. The objection in the table of options still holds for a shard with one copy, so that keeps its second write.
With three copies, a node whose log and data are both damaged is rebuilt from another. The same reasoning would let the append log share the
write log's segments, but only with three copies. [It now does](values-written-once.md).

Both goals for large values were missed. These are single runs with three copies on a quiet machine, after the change, with 15 s of warm-up and 12 s measured. There was no run before it.

| `large-blobs.json`, 20,000 writes/s | Write p99, ms | Goal | The blob store's p99 | To the device, MB/s |
|---|--:|--:|--:|--:|
| 200 clients, no skew, blobs of up to 4 MiB | 53 | 15 | 61 | 606 |
| 8 clients, a skew of 1.5, small values, and blobs of up to 16 MiB | 202 | 50 | 5,411 | 458 |

Both are near what this disk sustains. In the second, one subject gets over a third of the uploads, and each client sends a subject's uploads one at a time.

A large blob also held up its shard's small writes, until it was [sent ahead of its frame](uploads-ahead.md).

## Small soaks

The whole of `soak.json` with three copies needs about 86 GB of disk, by arithmetic. So three smaller ones ran on a busy machine, each with 11 nodes and three copies.
Their builds had segments of 512 KiB, a backup after 16 MiB, 64 MiB of kept log and a checkpoint every 100,000 records. Each also purged every store three times.

| Stores | Load | When |
|---|---|---|
| `ledger`, `warehouse` and a replica of each | 12,000 writes/s for 620 s | Before the changes to received frames and blobs |
| `ledger`, `documents` and a replica of each | 5,000 for 300 s, with blobs of up to 3 MB, four kills and a restore | After |
| `search`, `warehouse` and its replica | 7,000 for 620 s | After |

None had a violation or a failed write. Threads, open files and mappings did not keep growing. The logs grew with their stores, as the rule for backups intends.
No queue was in them.
