# One machine, in the first release

**Capacity** is the highest rate at which `workloads/main.json` holds for 60 s on one 32-core machine, load generator
included, with no violation, no failed bystander write, no unfinished erasure, every store's write p99 at most 25 ms, and
complete p99 and replica lag p99 at most 1 s. It counts only on a commit that also passes the
[fault workloads](fault-tests.md) and `soak.json`.

**Capacity is 500,000 writes/s or more on a machine whose disk and cores keep up. On a busy host that rate misses the p99 gate.**
On one quiet machine it held in both runs, one of them 150 s long. There 550,000 held in its one run, and 600,000 did not.
On a faster one, 700,000 held in both runs while its host was quiet, at 20 ms: one at `1962c5d`, and one at `9c2d2b9` with the disk
[capped](features.md#purging). 900,000 missed twice there, when the disk slowed. Later, with that host busier, 600,000 missed by 1.5 ms at `271ba5a`.

All 22 nodes share one disk. At 500,000 writes/s they write about 380 MB/s, and an estimated 100 more once merges begin, at about the
end of a 60 s run. They and the load generator then keep some 23 cores busy.

All figures are from 32-vCPU AMD EPYC virtual machines with ext4 and OpenJDK 17, whose hosts had other tenants. Every write is
synced before it is answered. No run on this page that reached its check had a violation. Unless it says otherwise, the commit is `1962c5d`.

## Latency against load

    testing/bench/sweep 100000 200000 400000 500000 550000 600000 > sweep.tsv
    gnuplot -c testing/bench/sweep.gp sweep.tsv > sweep.svg

![Write latency against load](latency.svg)

Each row is one run of `main.json`, for 60 s unless it says otherwise, on the quiet machine. Its disk took 0.1 to 0.4 ms a request.

| Writes/s | Write p50, ms | Worst store's p99 | Read p99 | Acknowledged, p99 | Complete, p99 | Server CPU-s a million | The 2M-row subject | Other writes' p99 meanwhile |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 100,000 | 4.6 | 8.7 | 5.9 | 14 | 38 | 121 | 1.3 s | 10 |
| 200,000, 120 s | 4.6 | 9.0 | 6.0 | 13 | 41 | 56 | 1.1 s | 10 |
| 400,000 | 7.5 | 18 | 11 | 32 | 101 | 42 | 1.6 s | 24 |
| 500,000 | 8.8 | 19 | 12 | 23 | 103 | 34 | 1.9 s | 34 |
| 500,000, 150 s | 10.4 | 23 | 15 | 23 | 141 | 36 | 2.0 s | 53 |
| 550,000 | 9.6 | 20 | 14 | 21 | 105 | 32 | 2.2 s | 27 |
| 600,000 | 10.9 | **158** | 21 | 67 | 363 | 29 | 2.7 s | 45 |

From 2 to 4 ms of the median is the client's batching, which it does only for a [crowded node](../../docs/apps.md).

## On a busier host, against the first version

`main.json` for 60 s, in two sittings of three rounds, each of which ran `baseline-bench` (`e0ca435`) first. Nothing else ran on the machine,
but its cores waited for the host's, for up to 319 core-seconds in a round.

| | Writes/s | Worst store's p99, ms | Complete, p99 | Server CPU-s a million | The disk, ms a request |
|---|--:|--:|--:|--:|--:|
| `baseline-bench` | 100,000 | **386** | **2,769** | 209 | 0.4 |
| | 50,000 | **40** | 167 | 403 | 0.2 |
| | 25,000 | 24 | 130 | 754 | 0.2 |
| `1962c5d` | 500,000 | **32, 90, 96** | 202, 901, 783 | 35, 29, 30 | 0.3, 1.0, 1.1 |
| | 550,000 | **69, 94, 120** | 444, 716, 391 | 31, 29, 30 | 0.3, 0.9, 0.4 |
| `baseline-bench`, second sitting | 50,000 | **78, 57, 84** | 339, 213, 336 | 395, 386, 388 | 0.3, 0.2, 0.2 |
| `7ed85b6`, with `--purge-every-s 8` | 500,000 | **32, 174, 217** | 232, **1,030**, **1,523** | 36, 31, 30 | 0.3, 1.5, 1.2 |

Every run kept its rate, with no failed bystander write. The highest rate that holds on such a host was not found.

## Other workloads

    bin/cenotaph bench --workload workloads/NAME.json [OPTION...]

One run each, with no failed bystander write. Those marked † are from earlier commits, some with builds sharing the machine.

| Workload | Writes/s | Worst store's p99, ms | Complete, p99 | Also |
|---|--:|--:|--:|---|
| `soak`, 620 s, at `8f79399` | 200,000 | 24 | 88 ms | Largest process 1,832 MiB; write p99.9 62 ms; the 2M-row subject at 550 s in 0.67 s. Builds shared the machine for two minutes. Alone, at `1962c5d`, its p99 was 9.7 ms. |
| `authority-blackout` † | 200,000 | | 5.4 s | Writes wait up to 5.4 s, and then succeed |
| The same with `--ride-through-s 5` † | 200,000 | 14 | 5.3 s | No write waits over 178 ms |
| `refusal-storm` † | 200,000 | 20 | 89 ms | 50,000 refusals a second: 4,000,428 in all, and as many audit events |
| `mostly-search` † | 100,000 | 18 | 188 ms | 80,000 documents a second on one node |
| `mostly-ledger`, 20 s † | 400,000 | 13 | 152 ms | 20,000 reads a second, with a p99 of 21 ms |
| `large-blobs` † | 20,000 | 23 | 63 ms | 60 blobs a second, of up to 4 MiB |

On `baseline-bench`, on the same machine, the soak's worst store had a p99 of 122 ms, completion's was 966 ms, and the largest process took
2,658 MiB. Tests ran on two of the cores, and another cluster started during its first 20 measured seconds.

[The named failures](fault-tests.md#the-named-failures), [purging](features.md#purging),
[other interfaces](interfaces.md), [other databases](peers.md), [leases](../../docs/leases.md), [40M tombstones](tombstones.md) and
[many machines](sizing.md) have pages of their own, each with its misses.

## Goals missed

| Goal | State |
|---|---|
| Capacity of 500,000 writes/s | Met on a quiet machine, and missed on a busier host |
| At 200,000/s: 50 CPU-s for a million writes | Missed: 56, and 62 in shorter runs on another host. About a tenth of that buys the lower latency. |
| At 200,000/s: write p99 10 ms | Met on the quiet machine; 11.6 to 12.1 ms on another host, at a slightly earlier commit |
| Twice the best peer in batches, and a fence that costs 3% | [Missed](peers.md): 1.3 to 1.7 times, and 11 to 14% |
| Capacity while purging within 10% of capacity without | [At the edge](features.md#purging): about a tenth, and more on a slower disk |
| A store that recovers keeps its write p99 within double | [Missed](fault-tests.md#the-named-failures): 782 ms |
| Set-up completes 100,000 erasures a second | Met for millions; the first 100,000 run at 39,000 to 49,000 |

`journal/capacity.md`, `frames.md`, `write-tail.md`, `beat.md` and `slow-disks.md` have the profiles, and the designs that lost.
