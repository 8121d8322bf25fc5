# Purging: rewriting files, against destroying keys

## The problem

A sweep hides a row, and leaves its bytes. The system test's search, run before any purge, finds a planted marker in
RocksDB's table files and its MANIFEST, in Lucene's segments, and in the write log. The bytes must be gone within an
hour, at under 10% of capacity, and no crash may cost another row.

All figures are from one 32-core AMD EPYC virtual machine that was shared, with a load average of 20 to 75. The runs
were pinned to 8 or 2 cores, which other work could also use. The harnesses were throw-away.

## Rewriting: cost against size

One engine, 256-byte values, 100 rows a subject in random order, no rests. Wall time, with CPU time in brackets.

| Engine | Rows | On disk | 1,000 subjects erased | 1 subject erased |
|---|---|---|---|---|
| key-value | 1M | 281 MB | 0.76 s (0.62) | 0.71 s (0.55) |
| | 4M | 1.1 GB | 3.9 s (2.8) | 4.6 s (2.8) |
| | 16M | 4.4 GB | 17.8 s (12.1) | 26.4 s (14.8) |
| append log | 1M | 290 MB | 2.3 s (2.2) | 1.5 s (1.0) |
| | 4M | 1.1 GB | 4.0 s (3.6) | 5.6 s (3.4) |
| | 16M | 4.7 GB | 14.9 s (13.1) | 22.1 s (13.9) |
| queue | 1M | 301 MB | 1.6 s (1.0) | 2.3 s (1.0) |
| | 4M | 1.2 GB | 5.7 s (4.1) | 5.3 s (3.8) |
| search | 0.4M | 170 MB | 1.3 s (6.8) | 0.5 s (1.1) |
| | 1.6M | 608 MB | 5.3 s (5.8) | 2.2 s (2.0) |

The cost is linear in the store, at 0.9 to 1.65 s a million rows at 16M, and does not depend on the number of erasures.
One might expect that rewriting only the append-log segments with a removal would save much. With one subject erased it
saved nothing: a subject that keeps writing is in every segment. It did help in Lucene.

Extrapolated, and not run: a billion rows on one node take 16 to 28 minutes at full speed in the key-value engine or the
append log, and 55 minutes in the search engine, before the log is read. That fits the hour only without rests, and it
writes 280 GB every hour. At a tenth of a core it needs about ten shards. So rewriting does not scale to a billion rows
on one node within both the hour and the capacity budget, which called for trying the alternative.

## Destroying per-subject keys: a prototype

AES-256-GCM from the JDK on 256-byte values, a 32-byte key for each subject in one flat file, held in memory.

| Subjects | Encrypt a row | Blind its key (HMAC) | Zero and sync 1 key | 1,000 | 100,000 |
|---|---|---|---|---|---|
| 100,000 | 1.7 µs | 0.3 µs | 0.5 ms | 8.5 ms | 96 ms |
| 10M (320 MB of keys) | 2.2 µs | 0.7 µs | 3.9 ms | 68 ms | 387 ms |

Destruction does not depend on the number of rows, and would cover backups too. It was not chosen:

- It costs 2 to 3 µs on every write, always. A put costs about 2.6 µs in the key-value engine and 1.1 µs in the append
  log. Rewriting costs about 0.8 µs of CPU a row each hour, so keys win only for a row that outlives three or four purges, which
  a large, cold store's rows do, and a busy one pays for at its peak.
- A live subject's key must be durable before its first write is acknowledged, must reach the replicas, and must be
  backed up, or a lost data folder loses bystanders' rows. Each of those copies then needs purging. Today only erased
  subjects cost memory; 40M live ones would cost 1.3 GB of keys.
- Lucene's terms are shared between subjects, so the search index, the slowest to rewrite, would still be rewritten.
- Blinded keys end listing in key order, and ciphertext does not compress.

For an append log or key-value store of billions of rows on few nodes, keys are the thing to build next.

## Pacing

RocksDB's rate limiter covers flushes and ordinary compactions too, so it would stall writes. A listener instead rests
the manual compaction's own thread before each output file; files went from 256 to 64 MiB to make the steps finer. The
queue's levelled tables are not rested inside, because their compaction holds up level 0.

One key-value node with its real log and a scripted gate, 2M keys of 100 bytes overwritten as fast as it would go. Plain
windows alternate with whole purges, in thousands of writes a second:

| Cores | Share | Plain, purge, plain, ... | Means |
|---|---|---|---|
| 8 | 0.2 | 398, 398, 430, 415, 353, 430, 392 | 393 plain, 415 purging: no loss above the noise |
| 2 | 0.2 | 397, 344, 464, 390, 384, 281, 309 | 389 plain, 338 purging: 13% less |
| 2 | 0.1 | 268, 205, 51, 342, 303; and again 123, 190, 159, 202 | useless: other work took the cores |

The 13% is why the gentle share is 0.1. That it then costs under 10% is an inference, still to be measured on a quiet
machine and on a whole cluster.

On the whole cluster, `main.json` at 450,000 writes/s for 35 s with a purge asked for every 8 s and the large subject erased, the
worst store's write p99 was 26.1 ms, against a gate of 25. That is one run, with other work on 8 of the cores, and the larger stores need not have
finished a purge in it. Purge threads took about 0.5 of a core in all, and RocksDB's compactions 0.7. Before that run, replacing a log
segment was changed to free the old one 4 MiB at a time (`sync-bursts.md`). The rests of that freeing count as work in the duty
cycle, so a gentle purge of a log is slower than it need be.

### Pacing by bytes

A tenth of a thread's time was the wrong measure. A rewrite into the page cache runs at several hundred MB/s, so six ledger nodes
and four append logs together could ask the shared disk, by arithmetic, for about as much again as the writes did. Capacity while purging was 360,000/s.

- A step now counts as at least 20 ns for each byte that it wrote, which makes the gentle pace 5 MB/s. Lowering the share for
  everything was rejected: syncs and waits count as work, so a small store's purge would have taken five times as long for nothing.
- The share used to jump from a tenth to all at one moment. With a slower start, every large store would have reached that jump. It now
  rises by a constant factor over the same stretch. By arithmetic, an hourly purge gets through about 50 GB before it stops resting.
- Paced merges (`key-value-and-queue.md`) can overlap for ever, and RocksDB starts a whole-table compaction only when none is running.
  So a purge turns merges off, aborts those in progress, and turns them on again once its own has begun.

`main.json` at 450,000/s for 60 s with a purge asked for every 8 s, one run with only idle-priority builds beside it: worst write p99
20.1 ms, complete p99 96 ms, no violation. Purge threads wrote 51 MB/s and RocksDB's compactions 31, and the disk took 310 to 630 MB/s.
The price is time: a purge that is asked for early takes 200 s a GB. A purge near its deadline, on a large store under load, was not measured.

### Purges that wrote in step

On other hosts, 450,000/s with purges then missed the gate (63 ms), and 500,000 gave 81 to 460 ms. On a host with a faster disk the
same code held 900,000/s with purges, at 15 ms, between two runs without them that missed when that disk slowed by itself. So a
host's disk says little about a purge's cost, and the runs below had theirs capped at 700 MiB/s, as in `slow-disks.md`.

The cap showed the cost at once. A purge's average was small, about 80 MB/s, but it came in bursts, and the six ledger nodes made theirs
together. Each row is one run of `main.json`, and adds its change to those above it:

| | Writes/s, seconds | Worst store's p99, ms |
|---|---|--:|
| No purge | 500,000, 39 | 10.7 |
| A purge asked for every 8 s | 500,000, 39 | 39 |
| A table file is rewritten at 55 MB/s, instead of at full speed | 500,000, 39 | 58 |
| A flush goes at twice the rate at which its own bytes arrived | 500,000, 39 | 19 |
| | 600,000, 60 | 17 |
| | 650,000, 60 | 31 |
| Each rest is stretched by a random 0.5 to 1.5 | 650,000, 60 | 28 |
| A flush draws on the rewrite's allowance, instead of adding to it | 650,000, 60 | 25.4 |

We had blamed the unpaced rewrite, and pacing it alone gained nothing. The larger cause was the checkpoint with which a purge starts.
A flush's rate assumed a full memtable, so one that was forced soon after another ran at hundreds of MB/s, on every node at once. The
disk's record then still showed a peak every 6.7 s, which is one file and its rest: the nodes had begun together and stayed together.
The last two steps are each within the noise of one run, and were kept because each removes an overlap and costs a line.

Not built: a rewrite with no rests that trickles at 5 MB/s. It would be the smoothest, but a purge learns that it must stop only when it
rests, so a node would take up to 6 s longer to stop. Halving the gentle pace was rejected, because it doubles every early purge's time.

## Details that matter

- **RocksDB's manifest** names the first and last key of every file that it has seen. There is no call to replace it, and
  recent releases keep it to five times its live size even when `max_manifest_file_size` is 1, unless
  `max_manifest_space_amp_pct` is 0. With both, every edit starts a new manifest, and the purge makes one more edit after
  its compaction. The mutant `purge-keeps-manifest` shows that the marker stays otherwise.
- **Lucene** skips segments that are being merged, and a merge that began before a delete carries the document over. So
  one `forceMergeDeletes` is not enough. The purge goes on until no segment numbered before its start has a deletion.
- **The write log** keeps empty frames, because every checkpoint, backup and replica stands at a frame's end. It is judged
  by tombstones and not by the read filter, whose "every generation" would be wrong just after a reopening. Only applied
  records are purged, or the engine could miss a side file. A feed that overlaps the deletion of a side file ends its
  stream, or the replica would take the missing file for damage and reseed.
- **The append log** could blank records in place, at a cost that follows the erased rows. But backups hold hard links to
  its segments, and a torn write would damage a neighbour. Copying also frees the disk of deleted rows.
- **What is purged** is a file in each folder that was purged, so any restore rewinds it with the bytes.
- **A backup taken after the sweep** and before the purge still holds the bytes. "Predates the erasure" is therefore not
  enough for a certificate, and each backup reports both sets.

## What the tests missed at first

A mutant that drops the sweeps made while an append-log segment is copied survived the crash test twice. The purge rested
only at the start of the test's small segments, so no sweep ever fell after a row had been copied. It now also rests
before the swap.

The crash tests copy the folders at each rest of a purge, as a killed process would leave them, and build the states
around each switch by hand. None cuts the power, so the order of the syncs is checked only by reading. The search cannot
read the keys of RocksDB's deletion markers, so it counts any marker in a table of row keys as a find.
