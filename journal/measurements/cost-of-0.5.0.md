# What the fixes of 0.5.0 cost

Release 0.4.0 (`128fd87b`) and the newer commit ran alternately, three times each, on an otherwise idle 32-vCPU AMD EPYC machine whose host had other tenants. Every run is listed, in order.
None had a violation, a failed bystander write or an unfinished erasure.

## With no fault

Each row is `cenotaph bench --workload workloads/main.json --duration-s 30`, with `--copies` and `--writes-per-s` as shown.

| Copies, writes a second | Commit | Write p50 in ms | Write p99 in ms | Complete p99 in s | Server CPU-s for a million writes |
|---|---|---|---|---|---|
| 3, 200,000 | `128fd87b` | 68, 16, 33 | 357, 735, 235 | 2.1, 5.2, 1.3 | 95.8, 84.0, 83.6 |
| | `c7e25eed` | 88, 69, 166 | 975, 834, 767 | 3.3, 2.5, 3.0 | 83.2, 88.7, 90.0 |
| 1, 500,000 | `128fd87b` | 14, 200, 31 | 336, 1,541, 237 | 1.0, 3.5, 1.5 | 27.2, 25.8, 26.4 |
| | `c7e25eed` | 20, 203, 153 | 334, 970, 799 | 1.5, 2.5, 2.2 | 29.9, 27.0, 29.1 |

With three copies, every newer run was slower than every older one, and the medians more than doubled. The likely cause is that a write now waits for the members' sync, on a disk that all nodes share.
With one copy, the medians are higher too, but within the older release's range. Both releases are far above the 69 ms that 0.4.0 once had on a quiet host.

An earlier series was run before any write waited for that sync. Its noise hid any cost.

| Copies, writes a second | Commit | Write p99 in ms | Write p50 in ms | Server CPU-s for a million writes |
|---|---|---|---|---|
| 1, 500,000 | `128fd87b` | 1,244, 721, 379 | 130, 105, 23 | 31.2, 27.7, 29.3 |
| | `9e02bb2c` | 537, 268, 553 | 24, 26, 32 | 29.1, 29.3, 27.9 |
| 3, 200,000 | `128fd87b` | 487, 367, 1,020 | | |
| | `cf20daa0` | 883, 581, 577 | | |

## Losing a machine

Each row is `cenotaph bench --workload workloads/machine-loss.json`, which has three copies and 200,000 writes a second.

| Commit | Longest wait after a primary is killed, in s | After one is frozen | After the authority leader's machine is destroyed | Write p50 in ms | Write p99 in ms |
|---|---|---|---|---|---|
| `128fd87b` | 1.9, 0.7, 1.0 | 1.4, 1.1, 1.1 | 1.7, 1.3, 1.3 | 93, 28, 29 | 568, 347, 353 |
| `c173167b` | 0.9, 0.9, 0.8 | 1.2, 1.1, 1.2 | **9.4, 8.3, 7.5** | 48, 36, 53 | 1,105, 621, 797 |
| `128fd87b` | 1.4, 1.2, 0.7 | 1.7, 1.1, 1.2 | 1.6, 1.4, 1.3 | 64, 29, 24 | 536, 425, 360 |
| `86d4a475` | 1.3, 0.8, 0.9 | 1.3, 1.2, 1.1 | 2.1, 2.0, 1.7 | 78, 87, 47 | 669, 697, 614 |

The first series found [loss-1](../bugs/loss-1-calls-hang-through-an-election.md), which a fix had brought in and which no test had noticed. The second has its fix, and the wait for the members' sync.

These runs do not show a write's extra wait at a low rate, the wait for an archive, or anything in PostgreSQL.
