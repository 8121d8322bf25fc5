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
and Lucene's merges now do the same, mostly through `DiskBudget`; those were not measured apart. RocksDB already had `bytes_per_sync`.

## What was left alone

- **Blobs** were the first suspect, with a sync for every file and folder. A checkpoint of 10,000 took 0.8 s, but the probe's
  p99 meanwhile was 28 ms, the same as outside it. A put costs the engine loop 310 to 390 µs.
- **A queue** costs 7.7 µs of CPU to put, take and acknowledge a job, five to a take.
- **The append log** costs 1.1 µs a row flat out, and 52 to 78 µs for a first page. A delete still reads its subject's rows.

## Freeing files

The disk was mounted with `discard`. In a cluster at 350,000 writes/s, a probe that overwrote and synced 4 KiB had a median of 0.8 ms
and a p99 of 7.3. Of the first 40 syncs that took over 8 ms, 15 overlapped a discard, nearly all of 28 MB or more. A compaction or a
pruned backup frees more than a gigabyte at once.

`DiskBudget` now cuts 4 MiB off a file every 40 ms, and RocksDB's `SstFileManager` is set to the same pace. Cutting a file short,
unlike unlinking it, reaches whoever else has it:

- A file with another name is only unlinked, since backups share files with the live data.
- A blob store's backups are unlinked whole, with a rest after each file, because a download may outlive every name of its file.
- The thread that builds a search segment's filter held only that segment, which does not keep Lucene from deleting its
  files. It now holds the whole reader.
- A purge waits for the renamed files too. It lists the folder twice, since a rename can hide a file from one listing.

Pruning a backup takes turns of a second, because checkpoints run on the same thread.

A purge replaces log segments by renaming over them. It holds the old file open and cuts that short afterwards, and a reader that
then finds its file too short sees that the segment has been replaced, and opens the new one.

With all of this, at 450,000 writes/s and with purges running, the probe's p99 was 6.6 ms and its slowest sync 17 ms, against 29 before.
None of its slow syncs overlapped more than 12 MB of discards; most overlapped 5 to 26 MB of writes.
