# What the fixes of 0.5.0 cost

Each row is `cenotaph bench --workload workloads/main.json --duration-s 30`, with `--copies` and `--writes-per-s` as shown. Release 0.4.0 (`128fd87b`) and
the newer commit ran alternately, three times each, on an otherwise idle 32-vCPU AMD EPYC machine whose host had other tenants.

| Copies, writes a second | Commit | Write p99 in ms | Write p50 in ms | Server CPU-s for a million writes |
|---|---|---|---|---|
| 1, 500,000 | `128fd87b` | 1,244, 721, 379 | 130, 105, 23 | 31.2, 27.7, 29.3 |
| | `9e02bb2c` | 537, 268, 553 | 24, 26, 32 | 29.1, 29.3, 27.9 |
| 3, 200,000 | `128fd87b` | 487, 367, 1,020 | | |
| | `cf20daa0` | 883, 581, 577 | | |

No run had a violation, a failed bystander write or an unfinished erasure. The whole machine's CPU time was within 2% in both pairs.

The noise hides any cost, and the newer commit is not shown to be faster. With one copy, the older one's runs waited 53 to 198 s for the host's CPUs, and the newer one's 2 to 13 s.
Both are far above the 69 ms that the manual gives for 0.4.0.

These runs do not show the extra round trip of an only copy's write at a low rate, the wait for an archive, or anything in PostgreSQL.
