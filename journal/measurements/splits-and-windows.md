# After splits, write windows and records as bytes

## Three copies at 200,000 writes a second: `c05f4b58` against `be589461`

The command was `testing/bench/quick --copies 3 --writes-per-s 200000`, with its workload unchanged. It ran on a virtual machine with 32 AMD EPYC
cores and 128 GiB. The commits ran alternately, in the order below. Latencies are in milliseconds. "Waited" is how many seconds the machine's
cores waited for their host, in a run of 82 to 92 s.

| Commit | Writes/s | Write p50 | p99 | Worst store's p99 | Longest wait | Read p99 | Complete, p99 | Replica lag p99 | Send delay p99 | Server CPU-s a million | Disk bytes a write | MiB | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `c05f4b58` | 188,546 | 772 | 9,241 | 10,215 | 15,567 | 2,499 | 3,073 | 787 | 1,180 | 101.8 | 1,785 | 25,691 | 518 |
| `be589461` | 201,016 | 127 | 613 | 629 | 1,854 | 474 | 1,633 | 698 | 98 | 96.9 | 2,094 | 25,217 | 398 |
| `c05f4b58` | 199,763 | 84 | 297 | 317 | 836 | 223 | 823 | 337 | 119 | 98.9 | 1,969 | 23,153 | 337 |
| `be589461` | 200,951 | 235 | 1,013 | 1,028 | 1,725 | 759 | 2,098 | 802 | 567 | 94.3 | 1,978 | 25,493 | 502 |
| `c05f4b58` | 199,699 | 138 | 656 | 901 | 6,292 | 458 | 1,328 | 584 | 209 | 95.4 | 1,863 | 23,025 | 391 |
| `be589461` | 201,637 | 164 | 784 | 800 | 2,155 | 728 | 1,865 | 605 | 157 | 96.2 | 2,080 | 25,675 | 486 |

No run had a violation, a failed write or a takeover. The host was busy in all six, and none came near a p99 of 25 ms.
These runs show no gain and no loss in latency or CPU: the newer commit's medians lie inside the older one's ranges.
The newer commit wrote more to disk for each write in every run, with a median of 2,080 bytes against 1,863.

## Faults, overload and reshaping: one run of each at `3a1d7057`

Each workload ran once through `testing/bench/quick`, on a virtual machine with 32 AMD EPYC cores and 128 GiB. The host was quiet.
These are single runs, with no older commit beside them. The workloads were changed as follows.

- **Kill and pause** is `machine-loss.json` (three copies, 200,000 writes/s) with `warmup_s` 12, `duration_s` 30, 300,000 preloaded rows and no whale.
  It kills `ledger-primary` at 4 s and pauses `warehouse-primary` at 19 s, each for 5 s. It has no other fault, so no machine is destroyed.
- **Overload** is `overload.json` with `--copies 3`, `warmup_s` 12 and `duration_s` 40. Its burst starts at 3 s, lasts 10 s and has a factor of 50, so it offers 2,000,000 writes/s.
- **Authority restart** is `authority-restart.json` unchanged, with no arguments. It kills the authority at 5 s for 2 s, under 250,000 writes/s.
- **One copy** is `testing/bench/quick --copies 1 --writes-per-s 500000`.
- **Drain and restart** is `reshape.json` (three copies, 200,000 writes/s) with `warmup_s` 12, `duration_s` 45, 300,000 preloaded rows and no whale.
  It drains `warehouse-0` at 2 s and restarts `machine-0` at 27 s, and has no other fault.
- **Split** is `reshape.json` shortened in the same way. Its only fault splits `ledger` at 4 s.

Latencies are in milliseconds. "Waited" is how many seconds the machine's cores waited for their host.

| Run | Writes/s | Failed writes | Takeovers | Write p50 | p99 | Worst store's p99 | Longest wait | `fault_stall_ms` | `recovery_s` | `settled_s` | Waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Kill and pause | 200,226 | 0 | 2 | 47.6 | 418 | 571 | 1,523 | 1,523 and 1,519 | 11.6 and 0.6 | never | 6.8 |
| Overload (exit code 1) | 476,775 | **2,107,662** | 0 | 5,296 | 14,057 | 14,262 | 19,072 | | | 13 | 3.7 |
| Authority restart | 249,763 | 0 | 0 | 12.3 | 5,964 | 6,062 | 7,173 | 7,173 | 5.1 | 20 | 4.7 |
| One copy | 499,430 | 0 | 0 | 12.4 | 65.6 | 68.8 | 180 | | | | 2.2 |
| Drain and restart | 199,337 | 0 | 5 | 145 | 1,055 | 1,171 | 2,277 | 2,277 and 1,837 | 0.1 and 13.0 | never | 5.0 |
| Split | 199,973 | 0 | 0 | 153 | 1,802 | 3,121 | 5,641 | 5,641 | 0.0 | null | 8.8 |

| Run | Read p99 | Complete, p99 | Replica lag p99 | Send delay p99 | Server CPU-s a million | Disk bytes a write | MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Kill and pause | 291 | 8,722 | 570 | 57 | 110.6 | 1,560 | 30,077 |
| Overload | 4,485 | 6,556 | 2,961 | 6,521 | 38.1 | 999 | 23,518 |
| Authority restart | 5,796 | 6,258 | 6,050 | 6 | 56.0 | 586 | 12,346 |
| One copy | 60 | 233 | 221 | 5 | 34.5 | 1,069 | 14,113 |
| Drain and restart | 685 | 14,485 | 599 | 309 | 117.9 | 1,541 | 28,891 |
| Split | 1,297 | 2,357 | 3,088 | 582 | 118.2 | 1,775 | 30,734 |

No run had a violation, and none had a write p99 within 25 ms.

- During the overload's burst the cluster took 810,127 writes/s. The failed writes are about a tenth of the burst's 20 million; their errors were not recorded.
  The rate was back near 40,000 a second 10 s after the burst ended.
- After the authority was killed, writes all but stopped for six seconds. The backlog cleared in the next two, at 779,000 and 1,195,000 writes a second.
- The three runs made from `machine-loss.json` and `reshape.json` were slow before their first fault. Writes due in their first second waited up to 1,028, 1,943 and 1,717 ms.
  Their CPU figures come to 26 or 27 of the 32 cores, with the bench's share. So their stalls, and their failure to settle, cannot be put down to the faults alone.
- The drain, the restart and the split each had a wait of over 1.8 s. Whether the split finished within the 45 s of load was not recorded.
