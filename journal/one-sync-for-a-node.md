# One sync for a node

## The problem

With 400 shards, 20,000 writes a second are 50 for each shard, so nearly every write is a frame of its own on three logs. That is 60,000 syncs a second, on a disk that does about 15,000. The p99 was 2.5 to 4 s.
The floor is one sync at a time on each node, whatever its number of logs.

## The options

| Option | Verdict |
|---|---|
| `syncfs`, once for all | It needs no format, but still writes a page of each log, and everything else that is dirty. Java has no such call. |
| One log for the node, with every shard's frames | Each value is written once. But trimming, cutting back, purging, lending, moves and splits all work on one shard's files, and would have to be rebuilt. |
| **A journal that syncs a copy of what the logs have just written** (`NodeJournal`) | Chosen. Every reader and every rule of a log is unchanged. Small frames are written twice, which costs less than the 8 KiB of a sync of their own. |

## The rules

- **Only a log's last segment relies on the journal.** Closing it syncs it, and then syncs an entry that *releases* it. A replay skips what was released, so it cannot write over a segment that was cut back or purged. That costs two syncs for each segment.
- **The journal repeats bytes, and not frames.** A replay writes them where they were, before any log opens or any restore looks at one. A log then judges its tail as ever.
- **A purge ends with a checkpoint**, which syncs the segments and deletes the journal's files. So does closing a log, since a copy that is rebuilt or moved away counts as wiped. Purges that come together share one.
- **A failed sync is remembered.** The checkpoint and the writer share a descriptor, to which Linux reports a failure once.
- **An engine syncs the newest segment that it has borrowed** at its own checkpoints. Its files then need nothing from the journal.
- **A node of up to four logs has no journal,** and each log has a thread as before. Beyond that, all logs share four threads, and so four connections to each primary where there were 32. No sync then runs on those threads.
  Blob stores keep 32, since a large value is synced on the writer's thread.
- A log whose last sync carried over 32 KiB syncs by itself, as do all below level 6.

A damaged record is skipped, with an error in the node's log. A log that thereby lacks frames shows damage if a later frame or its sync mark has survived. Otherwise it looks like a disk that was put back by a moment, and [the marks](marks-of-commits.md) show that.
Refusing to start was the alternative, and would take 200 copies out for the sake of a few frames that other nodes have.

`NodeJournalTest` cuts the power 300 times among writes, cuts, trims and purges of six logs.

## What it gained

Each column is one run of `testing/bench/many-shards` on a quiet machine of 32 cores, with one disk for all nine processes. The second has the journal and [the node's barrier](one-barrier-for-a-node.md), which were not timed apart. Neither broke a promise.

| 400 shards, 20,000 writes a second, a node killed | Goal | Before | After |
|---|--:|--:|--:|
| Write p50 and p99, ms | p99 of 25 | p99 of 2,500 to 4,000 | 20 and 142 |
| Longest wait after the kill, ms | 1,000 | 22,700 | 808 |
| Takeovers | 67 | 189 | 67 |
| Start, s | 20 | Not timed | 9 |
| Idle threads and cores | 1,000 and 0.5 | 750 and 0.63 | 633 and 0.67 |

## Smaller steps

A profile of a node with 200 busy copies was flat, and these were its largest avoidable parts. None was timed by itself.

| Share of the node's CPU | Change |
|---|---|
| 11% in timers and upkeep, which woke four times a second for each copy | A busy copy on a crowded node is kept up once a second. |
| 5% in ticks, which all fell on one beat and so held the network thread together | Ticks of 50 ms take twelve turns. Resting ones still fall together. |
| 3% in asking how full the disk is, for each copy | One look for each device |
| 3% and more in applying a follower's few records ten times a second | It gathers for 300 ms. |
| Over ten syncs for each copy's checkpoint, every 30 s | Fewer than 10,000 records wait two minutes. |

## Memory

RocksDB's databases share at most eight caches of 128 MiB, and flush early once their memtables near 1 GiB together. Staged rows and search buffers each divide an eighth of the heap, as the append log's indexes did (`SharedHeap`).
A node with up to four copies has what it had. A feed's window of 8 MiB is still for each follower.
