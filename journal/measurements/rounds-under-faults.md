# The rebuilt write path under faults

These runs are of `defdc620`, which has rounds, grouped feeds, reused log segments, overload shedding, the new client and moves.
All have three copies. No run was repeated or left out.

- No run had a violation, and no fault run left an erasure unfinished.
- **Writes failed in two runs**: 922 in `machine-loss.json` on a busy host, and 10,339,577 in `log-only.json` on a quiet one.
  A failed write is not a violation, so the bench exited with 0 both times.
- **Clean restarts made writes wait for up to 10.6 s.**
- With no fault, the nodes need less than half of release 0.3.0's memory and about the same CPU. **The 25 ms gate is still missed.**

The causes of the failures and long waits were not traced.

Each of the two series ran on a fresh 32-core AMD EPYC virtual machine with 128 GiB, which ran nothing else. Its host had other tenants.
The *wait for the host* is how long the machine's CPUs waited for the host's during a whole run. Hundreds of seconds mean that the host was busy.

## Faults

### Method

Each workload ran once, in this order:

    bin/cenotaph archive-classes
    jq 'CHANGE' workloads/NAME.json >changed.json
    WORKLOAD=changed.json testing/bench/quick --copies 3 --keep

The script was changed only to keep the bench's full report. Afterwards the nodes' logs were searched for `ERROR`, `OutOfMemory` and `fatal error`.

| Run | Workload | Writes a second | Change |
|---|---|---|---|
| 1 | `machine-loss.json` | 200,000 | `preload.rows` is 500,000 rather than 2M, and `duration_s` is 100 rather than 130. |
| 2 | `authority-restart.json` | 250,000 | None. |
| 3 | `overload.json` | 40,000, and 480,000 for 15 s | None. |
| 4 | `log-only.json` | 600,000, to one shard | `duration_s` is 45 rather than 10. A fault is added: `warehouse-primary` is killed at 30 s for 2 s. |
| 5 | A drain and rolling restart | 200,000 | It is run 1's file with seed 12 and other faults. `warehouse-0` is drained at 15 s. `machine-0` to `machine-4` are restarted at 50, 60, 70, 80 and 90 s, with `for_s` 0. |
| 6 | `authority-restart.json` | 250,000 | The bench is given `--ride-through-s 15`. |

Runs 1 and 5 were shortened beforehand, to save time. The full form of run 5 preloads 2M rows, lasts 130 s, and has each fault 30 s later.
It also splits `ledger`, which was not tested here.

### Results

| Figure | 1: machine loss | 2: authority | 3: overload | 4: log only | 5: drain, restarts | 6: ride-through |
|---|---|---|---|---|---|---|
| Wait for the host, CPU-s | 504 | 10 | 3 | 1 | 22 | 4 |
| Whole run, s | 207 | 126 | 113 | 189 | 186 | 132 |
| Events checked, millions | 97.5 | 50.2 | 34.3 | 161.0 | 87.2 | 49.0 |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 |
| Erasures, all finished | 500 | 225 | 300 | 225 | 500 | 225 |
| Writes acknowledged a second | 199,147 | 249,796 | 149,852 | **367,056** | 198,212 | 249,805 |
| Failed writes | **922** | 0 | 0 | **10,339,577** | 0 | 0 |
| Retries of writes | 15,210,498 | 2,214,518 | 0 | 79,017,909 | 2,115,234 | 162,532 |
| Failed reads | 0 | 918 | 0 | | 0 | 0 |
| Longest wait of a write, ms | 32,952 | 8,533 | 439 | 30,562 | 10,601 | 462 |
| Write p50, ms | 192 | 23 | 40 | 194 | 59 | 20 |
| Write p99, ms | 11,715 | 6,730 | 197 | 9,339 | 1,298 | 191 |
| Write p99 in the slowest store, ms | 12,485 | 7,123 | 209 | 9,339 | 2,008 | 208 |
| Read p99, ms | 656 | 6,566 | 121 | | 412 | 144 |
| Complete p99, ms | 11,138 | 8,753 | 290 | 4,288 | 12,574 | 12,641 |
| Replica lag p99, ms | 852 | 6,509 | 237 | 4,362 | 362 | 274 |
| The generator's send delay p99, ms | 2,509 | 72 | 11 | 24 | 237 | 10 |
| Takeovers | 9 | 0 | 0 | 1 | 27 | 0 |
| Server CPU-s a million | 99.7 | 77.4 | 99.4 | 29.3 | 114.7 | 81.0 |
| Bench CPU-s a million | 19.1 | 14.9 | 20.5 | 11.6 | 15.6 | 15.4 |
| Disk bytes a write | 1,654 | 1,122 | 1,357 | 1,978 | 1,650 | 1,147 |
| Sum of the nodes' peak memory, MiB | 42,227 | 28,107 | 18,022 | 18,601 | 32,723 | 23,975 |
| Error lines in the nodes' logs | 0 | 0 | 0 | 0 | 4 | 0 |

A run has *settled* once its write p99 is within 25 ms for five seconds in a row. No run settled after a fault.

### Run 1: losing a machine

A fault's window lasts until 10 s after its target is back. *Recovery* is the time from the fault's end, start-up included, until no older erasure is pending.

| Fault | Longest wait in its window, ms | Recovery, s | Longest wait of `ad0fa7c3` on a busy host, ms |
|---|---|---|---|
| A primary is killed | **30,554** | 28.8 | 1,265 |
| A primary is paused | **12,761** | 2.1 | 1,784 |
| A primary is cut off | **7,314** | 0.5 | 1,706 |
| A follower is paused | 2,064 | 0.3 | 1,989 |
| The leader's machine is destroyed | **18,430** | 37.1 | 1,956 |

The killed node was back 34 s after a kill of 5 s, so its window includes the next two faults. The destroyed machine was back 14 s after the traffic ended.

The host was busy, and the generator itself fell behind. That may not be the whole cause. [Earlier code](cost-of-the-fixes.md#losing-a-machine) ran the
full workload with waits for the host of 351 and 709 CPU-s. It failed no write, and its longest waits were 2.0 and 5.5 s.
**So this may be a regression.** One run cannot settle that. The next step is to run both commits in turn on the unchanged workload.

### Runs 2 and 6: restarting the whole authority

All five authority nodes are killed for 2 s. They were back 7.9 s after the kill in run 2, and 12.4 s after it in run 6.
Without a lease, writes waited for up to 8.5 s, and 918 reads failed. With one, no write waited over 462 ms, and no read failed.

### Run 3: a burst

The cluster acknowledged 478,106 writes a second during the burst, and settled 3 s after it.
The bench retried no write, so this run does not show how shedding behaves. That needs a larger burst on this machine.

### Run 4: a kill after segments are dropped

The warehouse's folders were listed about once a second for `.retired` files, which are dropped segments that wait to be reused.
The first appeared about 30 s before the kill. In all 541 were seen, and 445 of them were gone by the end.
The listing cannot tell a reused file from a deleted one.

No acknowledged write was lost, but **the shard did not hold the rate**. The longest wait in the fault's window was 16.1 s.
The killed node was back 35 s after the kill, which was after the traffic had ended. There was no run without the kill,
so it is not known how many of the failures the rate alone would cause.

### Run 5: a drain and a rolling restart

| Step | Longest wait in its window, ms | Recovery, s |
|---|---|---|
| The drain, which took 37 s | 1,271 | 0.0 |
| Restart of `machine-0` | **4,425** | 10.2 |
| Restart of `machine-1` | **3,512** | 10.0 |
| Restart of `machine-2` | **10,601** | 13.4 |
| Restart of `machine-3` | **10,601** | 10.4 |
| Restart of `machine-4` | 0 | 3.7 |

The windows overlap, so 10,601 ms is one wait counted twice. Each restart first waits for all copies to be in sync, and the fourth began 10 s late.
The last seems to have begun after the traffic ended, so its 0 says nothing.

Three of the four error lines were read, and only their beginnings were kept. They came from Ratis's `RaftServer$Division` on `authority-0`, `authority-2` and `authority-4`.

## No faults, against release 0.3.0

    CENOTAPH=CHECKOUT/bin/cenotaph testing/bench/quick --copies 3 --writes-per-s 200000

This is `main.json` with 15 s of warm-up, 15 s measured and 1M rows preloaded. A subject with 500,000 rows is erased at 8 s.
The two commits ran in turn, old first, with no run to warm up. Each used its own load generator.
Release 0.3.0 was built with `bin/build-if-needed`, and the new code with `bin/cenotaph archive-classes`.

| Figure, in the order of the runs | 0.3.0 (`73e5f723`) | `defdc620` |
|---|---|---|
| Wait for the host, CPU-s | 130; 73; 1 | 194; 1; 0.5 |
| Whole run, s | 92; 80; 74 | 77; 70; 68 |
| Writes acknowledged a second | 200,201; 199,956; 200,245 | 200,781; 200,305; 199,962 |
| Write p50, ms | 137; 69; 39 | 82; 24; 16 |
| Write p99, ms | 479; 232; 166 | 299; 222; 114 |
| Write p99 in the slowest store, ms | **494; 242; 168** | **312; 246; 132** |
| Longest wait of a write, ms | 755; 469; 345 | 1,727; 454; 286 |
| Read p99, ms | 538; 188; 123 | 238; 130; 86 |
| Complete p99, ms | **1,639**; 560; 318 | 997; 390; 252 |
| Replica lag p99, ms | 375; 202; 130 | 350; 251; 201 |
| The generator's send delay p99, ms | 193; 54; 28 | 34; 9; 7 |
| Server CPU-s a million | 108.4; 108.8; 110.0 | 103.5; 106.2; 105.6 |
| Bench CPU-s a million | 14.2; 17.4; 19.2 | 15.1; 17.6; 18.3 |
| Sum of the nodes' peak memory, MiB | 49,586; 49,562; 49,500 | 23,199; 22,681; 22,441 |
| Disk bytes a write | Counted differently, and not comparable | 2,036; 2,123; 2,203 |

No run had a violation, a failed write or a takeover.

The host was quiet for only the last three runs, and two of those were of the new code. So the medians of the waits flatter it.
Among the quiet runs, the p50 fell from 39 ms to 24 and 16. The slowest store's p99 went from 168 ms to 246 and 132, which shows no clear gain.
Replica lag rose from 130 ms to 251 and 201. The servers' median CPU fell by 3%, and their memory by 54%.

Release 0.3.0 was slower here than when it was first measured, with a p50 of 16 to 19 ms. So compare figures only within one series.
