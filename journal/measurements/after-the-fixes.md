# The main job after the fixes

The 108 commits from the first release (`ebc3457`) to `bd29f09` fixed bugs and restructured the write path. These runs measure what that cost.

- **Other subjects' writes are slower around the erasure of a 2M-row subject. The cause is not known, and it is not fixed.** On a quiet
  host their p99 meanwhile was 86 to 248 ms, against the release's 24 and 27. The erasure itself took 3.1 to 3.3 s, against 2.2 and 2.4.
- **No run of `bd29f09` met the gate of 25 ms**, so the release's [capacity](one-machine.md) is not shown for it.
- Server CPU a write is about the same: equal, 3% higher and 3% lower in the three series, by their medians. Memory is the same.
- None of the 18 runs had a violation, a retried write, a failed bystander write or an unfinished erasure. All kept their rate to within 0.3%.

## Method

    bin/cenotaph bench --workload workloads/main.json --duration-s S --writes-per-s N

Each series had a quiet 32-vCPU virtual machine (AMD EPYC) to itself, and ran the two commits in turn, each with its own bench. The rows
are in the order they ran, and none is left out. The host had other tenants. "Waited" is the core-seconds that the machine's cores waited for
the host's, and "Disk" is the mean time of a write request over the whole run. Times are in ms unless marked.

## 450,000 writes/s for 40 s

These runs end before the 2M-row subject is erased. `19db5ef` is from before the write log was restructured.

| Commit | Writes/s | Write p50 | Worst store's p99 | Read p99 | Acknowledged, p99 | Complete, p99 | Replica lag p99 | CPU-s a million | Set-up erasures/s | Largest node, MiB | Waited | Disk |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `ebc3457` | 449,559 | 10.1 | 24.4, ledger | 20 | 31 | 183 | 44 | 37.3 | 41,689 | 1,867 | 6 | 0.23 |
| `19db5ef` | 448,933 | 18.5 | **96.1**, warehouse | 18 | 61 | 272 | 47 | 32.9 | 40,775 | 1,839 | 18 | 0.99 |
| `ebc3457` | 449,590 | 9.3 | 21.5, warehouse | 15 | 26 | 87 | 44 | 35.7 | 39,991 | 1,841 | 20 | 0.25 |
| `19db5ef` | 449,553 | 10.0 | 24.9, ledger | 17 | 24 | 96 | 42 | 36.7 | 43,634 | 1,854 | 25 | 0.25 |
| `ebc3457` | 449,571 | 9.6 | 22.6, warehouse | 14 | 21 | 96 | 41 | 35.1 | 44,691 | 1,841 | 15 | 0.27 |
| `19db5ef` | 449,560 | 8.8 | 20.4, warehouse | 13 | 17 | 70 | 41 | 35.7 | 43,846 | 1,817 | 4 | 0.23 |

In the run that missed, the disk took four times as long a request for about the same bytes. Whether the host or the commit did that is not known.

## 500,000 writes/s for 60 s

The host was busy, and neither commit met the gate.

| Commit | Writes/s | Write p50 | Worst store's p99 | Read p99 | Acknowledged, p99 | Complete, p99 | Replica lag p99 | CPU-s a million | Set-up erasures/s | Largest node, MiB | Waited | Disk | The 2M rows, s | Writes' p99 meanwhile |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `ebc3457` | 499,700 | 30.1 | **149**, warehouse | 139 | 119 | 521 | 146 | 33.3 | 38,883 | 1,906 | 541 | 0.75 | 3.7 | 79 |
| `bd29f09` | 499,068 | 11.2 | **71**, search | 31 | 40 | 391 | 54 | 33.8 | 39,679 | 1,879 | 95 | 0.37 | 3.2 | 96 |
| `ebc3457` | 499,489 | 10.6 | **30**, ledger | 21 | 23 | 118 | 49 | 32.4 | 45,560 | 1,884 | 56 | 0.30 | 2.7 | 45 |
| `bd29f09` | 499,533 | 12.3 | **42**, warehouse | 30 | 48 | 187 | 54 | 33.9 | 42,505 | 1,914 | 127 | 0.41 | 3.4 | 173 |
| `ebc3457` | 499,577 | 11.4 | **75**, search | 36 | 57 | 632 | 65 | 32.9 | 43,193 | 1,876 | 121 | 0.38 | 2.3 | 32 |
| `bd29f09` | 499,516 | 11.0 | **34**, warehouse | 29 | 31 | 169 | 51 | 34.0 | 41,626 | 1,884 | 70 | 0.35 | 3.7 | 65 |

## 450,000 writes/s for 20 s, around the large erasure

This series was run to find the 3% of CPU above, which did not come back. It used a copy of `main.json` with `erase_at_s` set to 10.
The disk was not measured.

| Commit | Writes/s | Write p50 | Worst store's p99 | Read p99 | Acknowledged, p99 | Complete, p99 | Replica lag p99 | CPU-s a million | Set-up erasures/s | Largest node, MiB | Waited | The 2M rows, s | Writes' p99 meanwhile |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `ebc3457` | 449,625 | 17.0 | **360**, search | 91 | 48 | 362 | 82 | 40.5 | 34,491 | 1,843 | 140 | 4.1 | 267 |
| `bd29f09` | 449,110 | 15.2 | **129**, warehouse | 51 | 80 | 747 | 55 | 34.1 | 44,298 | 1,858 | 2 | 3.2 | 248 |
| `ebc3457` | 449,598 | 9.3 | 23.8, ledger | 17 | 27 | 72 | 46 | 36.1 | 40,382 | 1,799 | 3 | 2.2 | 24 |
| `bd29f09` | 449,508 | 14.1 | **132**, ledger | 29 | 75 | 341 | 53 | 35.7 | 45,372 | 1,830 | 3 | 3.1 | 202 |
| `ebc3457` | 449,648 | 9.4 | 23.4, ledger | 19 | 32 | 94 | 48 | 35.9 | 45,314 | 1,818 | 2 | 2.4 | 27 |
| `bd29f09` | 449,168 | 13.4 | **71**, warehouse | 18 | 45 | 269 | 45 | 35.1 | 44,399 | 1,806 | 2 | 3.3 | 86 |

## First guesses about the slowdown

- The median write is slower too, so more is affected than the erasure's 3 s. No run of `bd29f09` left the erasure out, so it may not be the trigger.
- Confirmations slowed in all 14 stores together, to a p99 of 107 ms or more. Reads and replica lag changed less. That suggests waits for the shared disk.
- Each thread's CPU was read from `/proc` over 19 s. The `log` threads used 17 to 18 s, against 24 in the release's quiet runs, which would fit
  fewer and longer syncs. The new `count` threads used 3 s. The authority and the ledger's replicas used up to 9% more, and the primaries less.

## The cause

The disk was the wrong guess. The one change that concerned only huge subjects was the [count of their remaining rows](../row-counts.md),
which every store made at the same moment and with no rests. `7fa99e4` makes it only on a node that is taking no writes. This is the last
series again, on another machine, with and without that one change.

| Commit | Write p50 | Worst store's p99 | Complete, p99 | CPU-s a million | Waited | The 2M rows, s | Writes' p99 meanwhile |
|---|--:|--:|--:|--:|--:|--:|--:|
| `de6f543` | 19.3 | **369** | 605 | 42.1 | 104 | 4.8 | 441 |
| `7fa99e4` | 11.4 | **56** | 135 | 38.6 | 25 | 2.6 | 51 |
| `de6f543` | 12.1 | **56** | 290 | 35.0 | 1 | 3.1 | 69 |
| `7fa99e4` | 9.5 | **28** | 93 | 37.0 | 4 | 2.3 | 41 |
| `de6f543` | 12.8 | **275** | 798 | 34.5 | 2 | 3.1 | 62 |
| `7fa99e4` | 9.0 | 24.6 | 79 | 37.4 | 1 | 2.1 | 32 |

No run had a violation or a failed bystander write. The erasure's time and the median are back at the release's. Other writes' p99 meanwhile is
still a little above the release's 24 to 27 ms, though the two were not run in turn. CPU for a write is about 7% higher in the quiet runs than
without the change, and that was not explained.
