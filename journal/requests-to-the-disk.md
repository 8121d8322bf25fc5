# The disk counts requests, not bytes

## The problem

Three copies had never held a p99 of 25 ms on the disk, even at 100,000 writes/s. That is 200 MB/s, well under the 350 at which this disk was thought to be full.
Two rounds had gone into [bytes](values-written-once.md) and [bulk work](disk-budget.md).

## What a trace showed

We ran `perf record -a` during `main.json`, with the events `block_bio_queue`, `block_rq_issue`, `block_rq_complete`, `ext4_sync_file_enter` and `ext4_sync_file_exit`.
A request's time runs from its issue, or from the end of the one before. For each sync of a log that took over 6 ms, we counted whose requests were above their mean in the 30 ms around it.
This is a quiet 32-core machine at 100,000 writes/s, at `ef14d375` with the third copy's frames gathered for 48 ms, and zeros for every log.

| Requests | A second | Share of the device's time |
|---|--:|--:|
| Writes of up to 8 KiB | 13,242 | 49% |
| Flushes | 4,350 | 19% |
| Writes of up to 64 KiB | 1,535 | 7% |
| Larger writes, which are all the bulk work and nearly all the bytes | 402 | 5% |
| Discards | 21 | 0% |

**The device was four fifths busy, and bulk work had a twentieth of it.** It serves one request at a time, in about 0.035 ms, so its limit is some 25,000 a second whatever they carry.
Their number hardly depends on the rate of writes.

| One sync of | Requests | On an idle disk |
|---|--:|--:|
| Blocks that are already written | 3: the data, the inode with its new time, and a flush | 0.33 ms |
| 400 bytes at the end of a file | 3.2 | 0.32 ms |
| 3 kB at the end | 4.4 | 0.49 ms |
| 14 kB at the end | 4.9 | 0.53 ms |

This ext4 has no journal, so it writes the inode even when only the time has changed. Java has no call that avoids that.

| Who asked | Requests a second, before merging |
|---|--:|
| 36 logs | About 10,500 |
| The three members' marks of commits | 7,900 |
| Five erasures a second, on 42 nodes | About 2,500 |
| Raft | 1,150 |
| The bench's probe | 580 |

The slow syncs were not near flushes or merges. They were near erasures. Every node hears of one at the same moment, and each made four syncs: its witness mark, its fence log and two commits.

An earlier trace, at 40,000 writes/s, found the largest bursts. All 25 were zeros for a log's next segment, at 14 to 22 MB in 20 ms.
A shard's copies have equal logs, so they filled their next 8 MiB at the same moment, and the budget did not make them wait.

## The changes

| Change | Why this way |
|---|---|
| **Zeros go with a write that lengthens the file**, enough for 32 more like it. | They then come at the log's own pace, in pieces of at most 256 KiB, and need no sync or thread of their own. Pacing the old way needed a timer, and a lock that is held for seconds. |
| **A built-in store commits a sweep once**, with the progress that covers it. | The first commit is for stores whose verifier sees only what is committed. Those keep it (`Engine.countsWithoutCommit`). |
| **A node that takes writes starts a pass on its own beat of 100 ms.** | It spreads the syncs, and costs an erasure up to 100 ms of the 1,000 that it may take. An idle node, and one with over 64 waiting, start at once. The witness is not spread, since callers wait for it. |
| **A member rests after a sync of marks** for as long as it took, up to 2 ms. | A fixed gap would slow a quick disk and a lone caller. The mark is synced beside the frame, so most of the rest is hidden. |
| **Marks up to four pages apart go in one request.** | A page costs the device about a tenth of a request. |
| **The third copy is sent frames every 48 ms**, not 16. | No write waits for it, and it is sent each frame at once while the first follower is late. |
| **A purge rests for its bytes too**, at 20 ns each, and nodes begin up to 10 s apart. | Its rests followed its own time, and a write to the page cache takes none. So 17 nodes could each write 30 MB/s from the same second on. |

## Results

These are single runs of `main.json` with three copies at 100,000 writes/s, with a million rows beforehand and no large subject. They choose what to build, and prove no capacity.

| Quiet machine | p50, ms | p99, ms | A log's sync: p50, p99 | Device busy |
|---|--:|--:|--:|--:|
| None of the changes | 11.5 | 51 | | |
| Zeros in steps for every log, and 48 ms | 10.8 | 38.6 | 0.68, 4.5 | 80% |
| All of the table above, with the four settings below in turn | 11.6 | **24.7** | | |
| While it had the defaults | | 18 to 25 by second | 1.04, 3.6 | 69% |
| While the third copy waited 100 ms | | 18 to 27 | 1.06, 3.8 | 66% |
| While busy logs had zeros too | | 17 to 28 | 0.93, 3.4 | 73% |
| While it had both | | 17 to 27 | 0.84, 3.3 | 81% |

The first row is from another trial, which tried settings of the beat in turn, and had 36 ms with the defaults. The commit, the beat of passes and the members' rests were not timed apart.
In the last run the first two measured seconds had 69 and 33 ms, on cold code. Runs whose host took three cores or more had 131 and 338 ms, before and after the first changes.

**Zeros for busy logs lost.** They made each sync quicker, but the logs then synced more often, the p99 stayed, and a write cost about 500 bytes more. A longer wait for the third copy gained nothing.

That run showed two costs of the changes themselves:

- The members made half as many syncs, but 2.5 requests for the data of each. Their file had grown a page at a time, and its five pages lay in five places. It now grows by 64 KiB, which `filefrag` shows as one extent. That was not timed.
- Receipts no longer arrive together, so Raft's syncs rose from 390 a second to 680.

At 200,000 writes/s, `9ea0bf7b` ran the whole of `main.json` for 50 s with a p50 of 16.4 ms, a p99 of 153 and 1,599 bytes a write. Its last 25 seconds had 20 to 79 ms.
The worst were the first ten, and six in which the probe's own syncs took 18 to 49 ms.

A short `soak.json` at that rate, with a purge every 20 s and eleven busy loops beside it, had **no takeover** and no failed write. Its p99 was 782 ms. The loops take the idle cores,
so it cannot be set beside the earlier 634 ms and four takeovers, and what a purge now costs the tail is not known.

## What is left

The device is still two thirds busy, and about two thirds of its requests are the logs'. On this machine each copy is a process, so only a slower beat would thin those. A node with many shards [shares one sync](one-sync-for-a-node.md).
The bytes were hardly changed, and the goal of 1,300 a write is still missed. At 100,000 writes/s the fixed costs make it about 1,800.

The disk's budget was not timed on and off. Bulk work had 4 to 5% of the device in these traces, and none of it was near the slow syncs. In a list of threads by CPU, its own were too small to show, so it is not the 15% that the CPU had risen by. It stays for purges, seeds and backups.

## Wrong guesses

- That the kernel's write-back of pages 30 s old made bursts. No trace showed one.
- That discards did. They took under 1% of the device.
- That zeros are only a waste of bytes. A sync that lengthens a file takes five requests, and one over zeros takes three.
- A purge's first stagger was a real sleep, and hung the simulation, whose clock does not move by itself. It is now a timer of the gate's loop.
