# Syncing large files as they grow

## The problem

Every write waits for a sync of its store's log, and stores can share a disk. An engine that syncs only at a checkpoint
leaves it hundreds of megabytes to write at once. To see what that costs, a probe appended and synced 8 KiB every millisecond beside
one engine, and counted each wait from its intended start. The virtual machine and its disk were **shared**: the probe's p99 was
about 30 ms even between checkpoints.

## The append log

200,000 rows/s, with a checkpoint and a backup every million rows. One run before and two after:

| | Checkpoint | Probe meanwhile: median, slowest | Backup | Probe meanwhile: p99 |
|---|---|---|---|---|
| One sync at the end | 39 to 133 ms | 19.5 ms, 111 ms | 51 to 215 ms | 86 ms |
| **A sync every 2 MiB** | 8 to 40 ms | 0.9 and 2.5 ms, 3 and 19 ms | 88 to 425 ms | 22 and 15 ms |

The price is a slower backup, and a probe whose overall median went from 0.6 to 0.8 ms. Index files, copies for backups, purges
and Lucene's merges now do the same, mostly through `TrickleFile`; those were not measured apart. RocksDB already had `bytes_per_sync`.

## What was left alone

- **Blobs** were the first suspect, with a sync for every file and folder. A checkpoint of 10,000 took 0.8 s, but the probe's
  p99 meanwhile was 28 ms, the same as outside it. A put costs the engine loop 310 to 390 µs.
- **A queue** costs 7.7 µs of CPU to put, take and acknowledge a job, five to a take.
- **The append log** costs 1.1 µs a row flat out, and 52 to 78 µs for a first page. A delete still reads its subject's rows.
- The sweep journal syncs on the engine loop at each commit, so reads and takes wait for that one small sync.
