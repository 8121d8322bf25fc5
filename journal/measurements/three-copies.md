# Three copies on one machine

These are the first runs of three copies at full load. They cover `e744040b` to `18a9fdc2`.

- **`e744040b` is the first commit that was run on `machine-loss.json`, and it passed**, with no violation and no failed write.
- **`restored-replica.json` failed with three copies.** The authority could not keep up with its burst of 108,000 erasures. It passed after [a fix](../progress-table-filters.md).
- **Three copies met the 25 ms gate at no rate that was tried**, not even 50,000 writes/s. They do carry 200,000.
- One copy is not measurably slower than before.

| Goal, at 200,000 writes/s | Measured | |
|---|---|---|
| No write lost or failed when a machine is destroyed | 0 in three runs | met |
| 0.5 s after a primary crashes | 875 ms; 598 without the relay | **missed** |
| 1.5 s after it goes silent | 1,329 ms paused, 985 cut off. Power loss was not run. | met |
| 2.5 s with the authority's leader on the same machine | 1,161 ms | met |
| Write p99 within 25 ms with a follower paused | 33 ms at 100,000/s, about as with no fault. A dead or slow follower was not run by itself. | **missed** |
| A primary on a slow disk hands over within 3 s | Needs separate machines | not run |
| No takeover in a ten-minute soak | 0 in seven minutes, without the soak's large erasure | partly shown |

## Method

    bin/cenotaph bench --workload workloads/NAME.json [--copies 3] [--duration-s S] [--writes-per-s N]

Each series had a 32-vCPU virtual machine (AMD EPYC, 125 GiB, one disk with 80 GiB free) to itself, shared by the load generator and all
nodes. The host had other tenants: "Waited" is the core-seconds that the machine's cores waited for the host's. No run is left out,
and most were made once, so small differences mean little. Times are in ms unless marked. Every run that finished had no violation, no failed
bystander write and no unfinished erasure. CPU by thread comes from `/proc`.

## Losing machines

`isolate` sends a whole run through the bench's relay, so the second run leaves that fault out.

| Commit | Writes/s | Write p50 | p99 | Worst store's p99 | Read p99 | Takeovers | Complete, p99 | Replica lag p99 | CPU-s a million | Disk bytes a write | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `e744040b` | 199,862 | 69.5 | 1,040 | 1,473 | 594 | 12 | 11,998 | 4,137 | 111 | 6,709 | 107 |
| `11e0bc85`, no `isolate` | 199,822 | 33.4 | 272 | 317 | 199 | 6 | 10,654 | 217 | 112 | 7,143 | 5 |
| `1a1d0eb9` | 199,838 | 41.5 | 315 | 360 | 223 | 6 | 10,600 | 204 | 104 | 7,033 | 82 |

The longest wait of a write, and in brackets `recovery_s`:

| Commit | Primary killed | Primary paused | Primary cut off | Follower paused | Leader's machine destroyed |
|---|--:|--:|--:|--:|--:|
| `e744040b` | 2,589 (15.3) | 1,772 (0.4) | 1,357 (0.4) | 1,450 (0.1) | 2,647 (42.3) |
| `11e0bc85` | 598 (12.3) | 1,190 (0.4) | | 1,169 (0.1) | 1,169 (36.3) |
| `1a1d0eb9` | 875 (13.5) | 1,329 (0.2) | 985 (0.2) | 1,177 (0.1) | 1,161 (35.0) |

- The follower's column does not measure the follower. Its window ends at 73 s, and the machine is destroyed at 72 s.
- `settled_s` was infinite for every fault: the p99 never stayed within 25 ms for five seconds.
- The kill comes during the erasure of 2M rows. The new primary led 0.26 s after it on `11e0bc85` and 0.41 s on `1a1d0eb9`, so over half
  of the wait came after the takeover. On `e744040b` it led after 1.9 s.
- On `e744040b` the logs show six changes of primary with no fault of the old primary behind them. Two were handovers by a primary that thought it
  could not reach the authority. Every takeover of the later runs followed a fault.
- Primaries were not spread out again afterwards. In one run a single node ended up leading all three of the ledger's shards.

## Steady load

`main.json` for 30 s, which ends before its large erasure, and `soak.json` for 420 of its 620 s. No run had a takeover.

| Commit | Copies | Writes/s | Write p50 | p99 | Worst store's p99 | Read p99 | Complete, p99 | Replica lag p99 | CPU-s a million | Disk bytes a write | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `9feb3b0`, before copies | 1 | 199,801 | 5.6 | 13.1 | 13.3 | 9 | 88 | 35 | 71 | | 9 |
| `795e5736` | 1 | 199,820 | 6.1 | 15.9 | 16.5 | 10 | 73 | 37 | 76 | 3,930 | 15 |
| `9feb3b0` | 1 | 199,868 | 9.7 | 35.4 | 36.2 | 24 | 130 | 52 | 76 | | 204 |
| `795e5736` | 1 | 199,845 | 8.9 | 32.8 | 35.0 | 23 | 141 | 48 | 73 | 3,613 | 165 |
| `e744040b` | 3 | 199,860 | 15.5 | 72.1 | 75.6 | 55 | 528 | 86 | 110 | 6,474 | 1 |
| `795e5736` | 3 | 99,903 | 11.1 | 38.7 | 41.0 | 28 | 235 | 47 | 204 | 11,554 | 14 |
| `795e5736` | 3 | 49,953 | 9.5 | 27.0 | 28.7 | 18 | 118 | 43 | 393 | 20,913 | 7 |
| `4db599e3`, soak | 3 | 199,804 | 10.3 | 36.9 | 38.3 | 28 | 142 | 44 | 93 | 5,729 | 120 |

Little of the cost depends on the rate. With three copies the servers took 19.6 cores at 50,000 writes/s, 20.4 at 100,000 and 22 at
200,000, and the disk took about 26,000 write requests a second at each. The network threads took about 5 cores, the gates 3 and the logs 2.4
at every rate. The C2 compiler took 2 cores in the short runs and 0.4 over the soak, so short runs understate a warm cluster. The soak's values
are also smaller. It filled 63 GiB of the disk.

## The commit rule

A write commits once either in-sync follower has synced it. For comparison, a patch made `Leader.count` take the lowest of the
in-sync followers' offsets instead of the highest. Reads were left alone. The runs are `main.json` with three copies at 100,000 writes/s, with
1M preloaded rows and no large subject. The pause is of `ledger-follower`, for 5 s from 10 s.

| Run | Rule | Write p50 | p99 | Ledger's p99 | Longest wait | CPU-s a million | Waited |
|---|---|--:|--:|--:|--:|--:|--:|
| Steady, 30 s, `11e0bc85` | all in sync | 12.1 | 41.5 | 42.7 | 148 | 191 | 20 |
| | either | 10.1 | 37.1 | 38.0 | 148 | 179 | 5 |
| Pause, one ledger shard, 25 s, `dbe002db` | all in sync | 12.0 | 350 | 796 | **1,052** | 180 | 75 |
| | either | 10.0 | 32.2 | 33.3 | **64** | 170 | 11 |
| Pause, two ledger shards, 30 s, `11e0bc85` | all in sync | 10.5 | 214 | 747 | 1,068 | 170 | 2 |
| | either | 10.2 | 49.8 | 560 | 1,237 | 182 | 4 |

A paused follower costs nothing with either, and a second of the shard's writes with all in sync, until it is dropped from the set. Under steady
load these runs cannot tell the rules apart: the slower run was the first on its machine and had the busier host. All copies shared one disk, which
hides the differences between followers that separate machines would have. What all in sync buys is that a confirmed write is usually on three disks
rather than two.

The last pair was a mistake. With two shards the paused follower was also the other shard's primary, so both rules waited for a takeover.

## The named failures, with three copies

| Workload, `dbe002db` | Writes/s | Write p50 | p99 | Worst store's p99 | Read p99 | `fault_stall_ms` | `recovery_s` | Takeovers | Complete, p99 | Replica lag p99 | CPU-s a million | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `store-down.json` | 178,769 | 27.2 | 3,682 | 7,487 | 542 | 1,185 | 13.9 | 4 | 48,270 | 205 | 105 | 134 |
| `authority-blackout.json` | 199,796 | 22.1 | 5,104 | 5,808 | 4,805 | 6,743 | 2.3 | 0 | 6,335 | 3,404 | 94 | 114 |

Both passed, and neither settled within 25 ms. In `store-down.json`, 407 reads failed, 109,065 jobs were left, and the longest bystander wait
was 10.6 s. The ledger's two shards each claimed two epochs as they came back, and the last primary led 16 s after the nodes were started.

`restored-replica.json` did not pass in three attempts:

| Commit | Values | What happened | Waited |
|---|---|---|--:|
| `dbe002db` | As in the file | Stopped at 73 s, as the disk was full. Completed erasures had stood at 42,451 since 47 s or earlier. | 177 |
| `1a1d0eb9` | 16 to 64 bytes, blobs of 512 to 4,096 | Completions stood at 51,000 for almost two minutes. Stores logged that the authority was not answering, and at 280 s the bench gave up with 34,581 pending. | 597 |
| `4db599e3` | The same | Stood at 48,571 from 40 s, and was stopped after thread dumps. | 52 |

On all three authority nodes the thread that applies the Raft log used a whole core. In 23 of 24 dumps it was in `RocksDB.get`, called by
`ProgressTable.addReport`, which reads and writes one record for each copy and erasure. Why those reads were so slow was not measured, and
the workload was not run with one copy.

After [the fix](../progress-table-filters.md), `18a9fdc2` passed with the smaller values, in one run: 199,782 writes/s, no violation, failed write or takeover, and the burst complete in 35 s at p99.
Write p99 was 1,283 ms over the run, and the two replicas recovered in 13.3 and 10.7 s.
