# Finding a key among two million rows

## Problem

The append log had no index by key, so a get or delete read all of its subject's rows. Deletes run on the engine loop: 200 of
them on a subject of 2M rows delayed another subject's erasure by 48 s. The queue turned out to do the same.

`testing/bench/engine KIND --large 2000000` gave these medians, on a machine that other work kept at a load average above 30.
The append log's are ranges over three runs, and the others are from one.

| Engine | Get before | Get after | Delete before | Delete after | Page of 1,000 rows |
|---|--:|--:|--:|--:|--:|
| append log | 276 to 371 ms | 0.07 to 0.14 ms | 370 to 487 ms | 0.10 to 0.17 ms | 0.3 ms |
| queue | 1,193 ms | 0.3 ms | 1,239 ms | 0.3 ms | 5.5 ms |
| key-value | unchanged | 0.03 ms | unchanged | under 0.01 ms | 1.1 ms |
| blob | unchanged | 0.04 ms | unchanged | under 0.01 ms | 6.9 ms |
| search | unchanged | 0.2 ms | unchanged | 1.8 ms | 1.3 ms |

Paging was already sound: all 2,000 pages were timed, and the slowest took 39 ms.

## The append log

| Option | Verdict |
|---|---|
| Delete on another thread | It would spare the other subjects, but each call would still cost the subject's size. Not built. |
| Put each key in the subject index, as a run of one | By its layout, about 100 bytes of heap a row. Not built. |
| Index every row's key | Every append would pay a hash and a cache miss, though most subjects have few rows in a segment. Not built. |
| **Index all but the first 8 rows of each run** | Chosen. A look-up reads at most 8 records and one block for each run. |

An indexed row takes 16 bytes of heap until its segment is sealed, and then 12 on disk. The CPU of an append, over three runs:

| Rows | Before | After |
|---|--:|--:|
| 5M of `main.json` | 1.08 to 1.31 µs | 1.26 to 1.38 µs |
| 2M of one subject, all indexed | 0.39 to 0.53 µs | 0.61 to 0.70 µs |

The folder grew from 1,474 to 1,508 MiB. A segment sealed before this has its index built when it is first opened.

## The queue

A stored index would add a RocksDB write to each enqueue, acknowledgement and swept job, for calls that most queues never get. It
was not built or measured. Instead the first look-up keeps a large subject's key hashes in memory, at 8 bytes a job and 64 MiB in
all, and later ones read only the jobs enqueued since. The price is that first look-up, once in each process: 1.9 s for 2M jobs,
against 1.2 s for every look-up before. If it is a delete, the engine loop waits that long. A stored index is the next step if
queues that deep are often deleted from.
