# Trials of the write path's steps

Each row is one run of a short `main.json` with three copies at 200,000 writes/s, with its history checked and no violation: 20 s of warm-up, 25 to 60 s measured,
a million rows beforehand, and one subject of 500,000. Each table is one 32-core machine, and machines differed by a fifth, so compare rows only within a table.
"Host" is the cores that the host took, and over half a core ranks nothing. "Probe" is the p99 of the bench's own syncs. Times are in ms. Single runs choose what to build, and prove no gain.

## Before any change

| `19341985` | p50 | p99 | CPU-s a million | Bytes a write | Idle cores | Probe | Host |
|---|--:|--:|--:|--:|--:|--:|--:|
| On the disk | 154 | 1,432 | 105 | 2,168 | 2.9 | 106 | 0.4 |
| Engines' folders in memory | 40 | 494 | 103 | 1,576 | 4.6 | 71 | 0.5 |
| The same again | 37 | 422 | 102 | 1,570 | 4.8 | 63 | 0.3 |
| All in memory | 13.7 | 72 | 99 | | 7.8 | | 0 |
| The same on JDK 25 | 15.8 | 74 | 104 | | 6.3 | | 0.2 |
| All in memory, at 400,000 writes/s | 50 | 232 | 64 | | 1.3 | | 0.1 |

The second and third rows were meant to show the most that pacing and writing once could give. They probably do not: a backup links the engines' files, and across two
file systems it copies them, so those bytes reached the disk anyway. We first took the 1,570 bytes for the logs' own. A block trace later gave the logs 700.

In memory, the network threads took 10 of the 24 busy cores, and 9 at twice the rate, so their cost follows messages and not writes. The compilers took 3.3.
The first five measured seconds had a p99 of 172, 128, 92, 65 and 47, and the rest mostly 25 to 40. Erasures begin when warm-up ends, so their code is cold.

## The budget, and one round of syncs

| | p50 | p99 | Complete, p99 | CPU-s a million | Bytes a write | Probe | Host |
|---|--:|--:|--:|--:|--:|--:|--:|
| Neither, on the disk | 34.5 | 546 | 2,202 | 83 | 2,246 | 68 | 0.1 |
| [The budget](../disk-budget.md) alone | 41 | 203 | 345 | 97 | 2,215 | 17 | 1.1 |
| The budget, with other constants | 43.5 | 203 | 2,817 | 90 | 2,068 | 23 | 1.3 |
| [One round](../one-round-of-syncs.md) alone | 20.3 | 226 | 821 | 86 | 2,229 | 41 | 0 |
| Neither, in memory | 11.8 | 33 | 91 | 86 | | | 0 |
| One round, in memory | 11.4 | 54 | 159 | 93 | | | 0.6 |

## Values written once, overlapped syncs and idle threads

All of these have the budget and one round.

| | p50 | p99 | CPU-s a million | Bytes a write | Probe | Host |
|---|--:|--:|--:|--:|--:|--:|
| The append log's and blobs' [values once](../values-written-once.md) | 42 | 570 | 101 | 1,941 | 20 | 1.0 |
| And overlapped syncs | 22.3 | 176 | 98 | 1,915 | 21 | 0.1 |
| The key-value store's values once too, with no overlap | **12.7** | **76** | 92 | **1,645** | 5 | 0 |
| In memory, with no [idle threads](../idle-threads.md) | 10.5 | 46 | 93 | | | 0 |
| Compilers' and RocksDB's threads idle | 10.0 | 33 | 101 | | | 0 |
| All background threads idle | 10.2 | 241, and a false takeover | 110 | | | 0.1 |

The key-value trial was built only to give an upper bound, and was to be rejected. It was the first run on the disk with no slow spell, at 330 MB/s, so it was built properly.

Six more runs, of the warden and of a write's phases, lost 3 to 15 cores to the host, and had p99s of 70 to 2,591. They showed only that when cores are short,
two thirds of a write's time on its node go to the barrier and the mark.

## All the steps together

These are whole runs of `main.json` for 60 s, made alternately on one machine. "Waited" is the core-seconds for which the machine waited for its host, so the first pair ranks nothing.

| | p50 | p99 | Worst store's p99 | Read p99 | Complete, p99 | CPU-s a million | Bytes a write | Probe | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before, `d789f15d` | 120 | 735 | 832 | 515 | 2,709 | 96 | 2,249 | | 257 |
| After, `6393dc55` | 55 | 698 | 786 | 417 | 1,537 | 97 | 1,624 | 49 | 313 |
| Before | 23.8 | 316 | 323 | 41 | 1,580 | 84 | 2,204 | | 1 |
| After | 18.8 | 279 | 287 | 67 | 830 | 98 | 1,644 | 63 | 7 |
| Before | 25.2 | 433 | 439 | 45 | 1,028 | 85 | 2,234 | | 2 |
| After | 14.1 | 112 | 119 | 65 | 399 | 96 | 1,624 | 15 | 2 |

The bytes fell by 27%, and the tail was shorter in each pair. **The CPU rose by 15%, and reads' p99 by half.** Borrowed values cost reads, and the budget's small steps probably
cost the kernel, but the rise was not taken apart. In the best run, 54 of the 60 seconds still had a p99 over 25 ms.

On another machine, `a2878b2c` had a worst store's p99 of 410 ms in a whole run. A short run with a purge every 20 s had 634 ms, 1,975 bytes a write and **four takeovers**.
It had no run of the earlier code beside it. In memory it had a p50 of 10.1 and a p99 of 35.

## After fewer requests to the disk, ranked threads and one beat

These are whole runs of `0f6d63b1` for 60 s, on two machines, with no earlier build beside them. [The manual](../../docs/performance.md) has their other figures.

| | Worst store's p99 | Seconds with a p99 over 25 | The first three seconds' p99 | Waited | Machine |
|---|--:|--:|--:|--:|--:|
| Disk, 25,000/s | 22.9 | 2 | 67, 28, 20 | 8 | 2 |
| Disk, 50,000/s | 29.7 | 7 | 89, 51, 25 | 61 | 1 |
| Disk, 100,000/s | 257 | Most | 487, 411, 183 | 252 | 1 |
| Disk, 200,000/s | 155 | Most | 241, 186, 106 | 4 | 1 |
| Memory, 200,000/s | 21.8 | 3 | 59, 44, 19 | 6 | 1 |
| Memory, 200,000/s | 36.4 | 12 | 111, 66, 44 | 34 | 2 |
| Memory, 200,000/s | 55.5 | 11 | 128, 91, 91 | 33 | 2 |

Two of them are the first whole runs with three copies to pass every gate. The last 30 s of most runs are within it, so **the first seconds now decide the result**.
The servers take 13.9 cores at 25,000 writes/s and 19.1 at 200,000, so the cost is mostly fixed: about 13 cores, and 30 CPU-s for each further million.

Two more runs at 25,000/s, of `eaff67e8`, failed with 73 and 70 ms. The host took 1.3 cores in one and 0.1 in the other, and their first two seconds had 159 and 71, and 151 and 166 ms.

## After two changes to the bench's own side

The bench now [runs its checks during warm-up, and its loops have the short slice](../bad-seconds.md#the-first-seconds-taken-apart). The write path is the same, so **users gain nothing from the difference**.
These are all the whole runs of that code, in order, on two machines. No earlier build ran beside them. "Waited" is the seconds that the machine's cores waited for the host's, set-up included.

| | p50 | Worst store's p99 | The disk's own sync, p99 and longest | Complete p99 | CPU-s a million | Waited | Machine |
|---|--:|--:|--:|--:|--:|--:|--:|
| Disk, 50,000/s | 11.8 | 67.2 | 3.7, 15 | 321 | 322 | 60 | 1 |
| Memory, 200,000/s | 9.9 | **21.8** | | 355 | 91 | 1 | 1 |
| Disk, 25,000/s | 9.7 | **17.8** | 2.3, 9 | 196 | 537 | 3 | 1 |
| Memory, 200,000/s | 10.8 | 44.8 | | 367 | 94 | 50 | 2 |
| Disk, 50,000/s | 12.0 | 46.7 | 11, 196 | 426 | 317 | 7 | 2 |
| Memory, 200,000/s | 9.8 | **24.2** | | 454 | 86 | 2 | 2 |
| Disk, 50,000/s | 12.9 | 52.8 | 6.4, 15 | 339 | 341 | 54 | 2 |
| Memory, 200,000/s | 10.7 | 34.9 | | 334 | 94 | 6 | 2 |
| Disk, 50,000/s | 12.2 | 55.7 | 14, 392 | 455 | 321 | 3 | 2 |
| Disk, 25,000/s | 10.2 | **22.4** | 3.2, 18 | 397 | 561 | 3 | 2 |
| Disk, 25,000/s | 10.7 | **23.2** | 4.4, 12 | 236 | 601 | 14 | 2 |

The runs in bold passed every gate. Replicas lagged by under 190 ms at p99 in all. Each run at 50,000/s met either a busy host or a disk that stood still for 0.2 s or more, and 25,000/s would probably have failed then too.

### The fault workloads at 25,000 writes/s

These are single runs of `61d24b0e`, with three copies on the disk. None had a violation, a failed bystander write or an unfinished erasure. The first three ran on a busy host, so their times say little.

| Workload | Write p99, ms | Longest wait in a fault, s | Longest recovery, s | Takeovers | Data at the end, GB | Cores that the host took |
|---|--:|--:|--:|--:|--:|--:|
| `machine-loss.json` | 1,668 | 4.5 | 44 | 7 | 6 | 11.4 |
| `reshape.json` | 3,369 | 10.9 | 24 | 31 | 7 | 11.2 |
| `restored-replica.json` | 1,680 | 2.6 | 75 | 0 | 40 | 5.2 |
| `store-down.json` | 178 | 1.1 | 5.9 | 2 | 12 | 0 |
| `queue-backlog.json` | 139 | 1.1 | 0.7 | 1 | 20 | 0 |
| `authority-faults.json` | 50 | 0.2 | 6.8 | 0 | 6 | 0 |

In `reshape.json` the last three faults cost no write any wait, so they probably came after the traffic had ended. Its 31 takeovers were not traced.
At its own rate of 200,000 writes/s, `restored-replica.json` had not ended after seven minutes on a busy host, and the next run found the disk full. So **it still does not seem to fit** there with three copies.

## What stands in the way

1. **The floor.** With no disk and nine idle cores, a warm second's p99 is 18 to 29 ms. That is the clients' beat, the gaps between rounds, and waits for a core.
2. **Cold code.** The first seconds of erasures, and the large subject's, are two to ten times worse. The compilers take over three cores for the whole minute.
3. **The disk.** Its own syncs had a p99 of 15 and 63 ms in the two quiet runs, at 325 MB/s.
