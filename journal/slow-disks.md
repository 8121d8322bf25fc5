# Flushes on a disk that is only just fast enough

## The problem

At 500,000 writes/s about half of all runs on other hosts had a write p99 of 240 to 870 ms, and the rest about 21. The bad runs'
disks averaged 0.5 to 1.6 ms a request, against 0.25. That had been put down to the host, with "write fewer bytes" as the only
answer. But after merges were cut by a third, the cluster averaged under 400 MB/s, and the bad runs remained.

The clue was their shape: p99.9 was hardly above p99, and both were under a second. A disk that is too slow on average gives waits
that grow without end. A ceiling means a queue that fills and then drains.

## Reproducing it

The machine at hand had a fast disk, so the bench and its nodes were put in a control group capped at 500 MB/s
(`blkio.throttle.write_bps_device`) from the start of measuring. The first run gave the same shape: p99 903 ms, p99.9 1,016.

A checkpoint comes every million records. The copies of a shard count the same records, and the shards fill at the same rate, so six
nodes flushed 200 MB each at once. `bytes_per_sync` had been taken for a trickle. It only starts the write-back, and does not wait
for it, so on a slow disk the whole gigabyte stood in the queue ahead of the logs' syncs.

## Options

`main.json` without its large subject, 500,000 writes/s for 34 s under that cap, one run each:

| | p50, ms | p99 | p99.9 | Complete, p99 | The disk, MB/s in each 3 s |
|---|--:|--:|--:|--:|---|
| Before | 11.3 | 903 | 1,016 | 2,174 | 259 to 476 |
| `strict_bytes_per_sync` in steps of 512 KiB, and checkpoints at a random 70 to 100% of the million | 10.9 | 58 | 90 | 298 | 286 to 435 |
| **And a flush spread over a third of the time in which its memtable filled** | 8.7 | 56 | 75 | 177 | 316 to 480 |

The cap hands out its budget in slices of time, so any slice that asks for more than its share waits for the next. That may be most
of the remaining 56 ms; it was not confirmed. The two changes in the middle row were not measured apart.

RocksDB has one rate limiter for a database. It had been set to reads only, to slow merges and spare flushes. It now counts all
background traffic, and its rate rises by a flush's allowance while one runs. The allowance follows the last fill time, so a burst of
writes speeds the next flush. The price is that a checkpoint, a backup or a clean stop can take up to 5 s longer, and that a
checkpoint holds 15% fewer records on average.

On a busy host afterwards, three runs at 500,000/s had a p99 of 32, 90 and 96 ms, with the disk at 0.3, 1.0 and 1.1 ms a request.
Before, disks at 1.0 to 1.6 ms had given 650 to 870. So a slow disk now costs a tenth of what it did, and still misses the gate.

The allowance was later changed to twice the rate at which the flush's own bytes had arrived, because it was far too high for a
memtable that a purge flushed early (`purge.md`). That also lowers each ordinary flush's peak by about a third.

## Not kept: a lower priority for engines and readers

With those threads at nice 10, the p90 at 500,000/s fell from 17.5 to 16.5 ms over four alternations on a shared machine. On an idle
one, three runs each gave 21, 426 and 19 ms at p99 with it and 238, 39 and 870 without, which says more about the disks than about
the change. The medians of the good runs were the same.

## Wrong guesses

- That nothing in the product could answer a slow disk.
- That larger memtables were free. They cut the bytes, and doubled the size of each burst.
