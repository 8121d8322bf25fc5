# Fault tests, second round

These runs checked the fixes and restructuring that followed the first release, on separate machines with TLS. The checker, a model, wrote
none of that code. The method is that of the [first round](fault-tests.md#on-separate-machines), with new seeds and schedules.

Seven bench runs checked 97 million events, and a second client made 82,000 erasures of its own. No erased row was accepted or served.
Confirmed writes were lost only where a primary's log was destroyed. One [fault in the command line](#what-was-found) was found.
**Only runs 7, 8, 14 and 15 used the restructured code in full.** Every figure is from a single run.

## The machines

Virtual machines: AMD EPYC, 4 GiB a core, OpenJDK 17. Their speeds differ by up to a factor of two, and their traffic went through tunnels.

| Cluster | Machines | Runs |
|---|---|---|
| Large | Five of 8 cores, A to E | The first round's layout, with no relays, leases or webhooks |
| Small | Three of 4 cores, F to H | Three authority nodes. One store of each kind with a replica; the queue has two shards. H has every primary but one of the queue's. |

Each had another 8-core machine for its clients. The small cluster's machines were often over 90% busy.

```sh
cenotaph bench --cluster office/cluster.json --workload workloads/deployed-NAME.json \
  --purge-every-s 25 --seed SEED --duration-s SECONDS --writes-per-s RATE
```

The second client was a throw-away HTTPS script that shares no code with the bench. It ran beside the bench, and alone on the small cluster.
It wrote known numbers of rows, erased them up to 20 s later, and compared each status with its record. It also placed holds, and
acknowledged jobs late, on the wrong shard and by guessed ids. Against the first release it caught 270 wrong acknowledgements and a lost job in 25 s.

## The large cluster

| Run | Commit | Workload | Seed | Seconds | Offered writes/s | Events checked | Erasures | Refusals seen | Audit events | Longest bystander wait |
|--:|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | `d05beeb` | `crowded` | 41001 | 170 | 30,000 | 16,675,003 | 3,700 | 418,428 | 418,509 | 1.0 s |
| 2 | `4c5da09` | `crowded` | 41002 | 190 | 30,000 | 18,128,389 | 3,900 | 158,840 | 158,868 | 13.5 s |
| 3 | `4c5da09` | `crowded` | 41003 | 170 | 20,000 | 11,817,584 | 3,700 | 62,962 | 63,009 | 0.7 s |
| 4 | `4c5da09` | `storm` | 41004 | 150 | 30,000 | 15,274,395 | 1,500 | 4,066,904 | 4,199,700 | 13.1 s |
| 5 | `19db5ef` | `ledger` | 41005 | 200 | 12,000 | 8,889,553 | 4,000 | 81,116 | 81,116 | 1.5 s |
| 6 | `19db5ef` | `many-fences` | 41006 | 190 | 10,000 | Not checked | | | | |
| 7 | `b830b84` | `ledger` | 41007 | 170 | 20,000 | 11,412,341 | 3,700 | 569,071 | 569,115 | 1.9 s |
| 8 | `b092d14` | `crowded` | 41008 | 150 | 30,000 | 14,637,547 | 3,500 | 185,173 | 185,205 | 9.5 s |

No checked run had a failed bystander write or an unfinished erasure. The three long waits are about as long as those runs' partitions
or authority outage. `up --wait` took 14 to 36 s after a power loss.

| Run | Faults | Violations |
|--:|---|---|
| 1 | Power loss of E, of B, and of all five; `down` on D | None |
| 2 | Old disks for two primaries, a replica and an authority node; two empty ones; two machines cut off for 13 s; D paused; power loss of all five, then of E | None |
| 3 | One replica paused. Power loss of E, two primaries' logs destroyed, `accept-loss`, and a power loss as soon as it returned | **419 `acknowledged_write_lost`, 9 `stale_read`** |
| 4 | Every authority node killed at once; two primaries restored from backups; a one-way cut; `down` on all five | None |
| 5 | A primary put back whole by 10 s, and a power loss 2 s into `accept-loss`; power loss of A; a full disk on E; power loss of all five | **360 `acknowledged_write_lost`, 2 `stale_read`** |
| 6 | Power loss of C, and of all five, during floods of 260,000 erasures | See below |
| 7 | Power loss of D, of E, of all five, of E again as it started, and of all five again | None |
| 8 | A restore; two old disks; empty ones for a replica and an authority node; two machines cut off for 9 s; `down` on B; A paused; power loss of all five | None |

The violations of runs 3 and 5 are the price of one synchronous copy, and each is counted once for each copy of the store. Every write
that was missing had been answered within one stretch of 15 ms, as its primary died. The rest are older values of overwritten rows, which the report
does not date. Every stale read was of a subject that had lost a write. Scans of the best replica before each repair
found 447,436 rows, and all were on the primary afterwards, unchanged, unless their subject had been erased since.

In run 6 the erasures completed and the second client got no wrong answer. The bench was stopped after 11 minutes of looking up its
550,000 subjects, before its check. Whether that step has become slower is not known.

### Once more, on `f82966b`

Someone else repeated a run on five 8-core servers and a client, with TLS: `deployed-crowded`, seed 52001, 150 s at 30,000 writes/s, purging
every 25 s. E lost power; then `ledger-1` got an old disk, and an authority node and a replica empty ones; then all five lost power. Its
14,630,271 events had no violation, failed bystander write or unfinished erasure, and each of 103,300 refusals had its audit event. The longest
bystander wait was 1.5 s.

`backup` and `accept-loss` now exit with 5, after 48 s, when their node's machine goes silent. A `backup` whose node was paused for over a
minute failed with an error that had no text. The cause was not found, and asking again worked.

## The small cluster

| Run | Commit | Faults | Result |
|--:|---|---|---|
| 9 | `d05beeb`, `4c5da09` | Two runs: kills, empty data folders, `down`, power loss of one machine and of all | No wrong answer |
| 10 | `4c5da09` | H destroyed and replaced, then `accept-loss` on all five engines | No confirmed write or job lost |
| 11 | `4c5da09` | Power loss of all, and the authority's disks put back past 61 holds. Its nodes started 37 s before the stores. Then `recover`. | 8,440 requests erased nobody. Run 10's record still held after the recovery. |
| 12 | `19db5ef` | A primary wiped while its replica was paused, and repaired `--without` it; the replica killed; the primary wiped again | The first repair was refused until the replica was named. Both reported their loss, and the replica followed again. |
| 13 | `94bfdb8` | Power loss of all just after two holds, the authority's disks put back, and everything started together | 6,689 answered requests erased nobody. |
| 14 | `ebc3457`, then `b830b84` | An upgrade of the first release's data and bundles; then power loss of H, `down` on F, and power loss of all | No wrong answer, and nothing lost |
| 15 | `b092d14` | Power loss of H with its five primaries wiped, `accept-loss`, then power loss of all | No write lost. One job came back, whose acknowledgement was the last thing that its primary answered. |

## Each promise

| Promise | Check | Result |
|---|---|---|
| Nothing old gets in or out | The bench; a stale write and lists after the second client's erasures, and exports after a fifth | Held |
| Complete means zero, and stays so | The bench; counts after completion, and again at the end | Held |
| Every refusal is audited | The bench; a search for each of the second client's refusals | Held |
| Others' writes succeed, and are kept | The bench; every kept row read from the primary and its replicas at the end | Held, but for destroyed logs |
| A wiped or rolled-back primary stays out | `/readyz`, a list, a count and a write on 14 such nodes | None served |
| No false alarm after a power loss | Every node's status and the rollback metric, each second | None |
| An acknowledgement finishes only its job | Wrong shards and guessed ids; ids compared across deliveries and restarts | Every wrong one was refused, and no id changed |
| `nothing_found` and exact counts are true | 64,000 erasures compared with what was written | Held; run 12 is apart, below |
| A late store is pending | A store and a replica added after 56,329 erasures, on `4c5da09` | All turned partial, then complete. In a sample, certificates were refused meanwhile and first dates stayed. |
| 500 holds a second | Beside 10 erasures and 200 stale writes a second, on the small cluster | On `4c5da09`, 15,001 of 15,005 in 30 s; four holds and an erasure got 429. On `b092d14`, all 10,005 in 20 s. Each was listed and audited, with a p99 of 3.1 and 2.5 s. |
| `down` answers 503 | Every status that the second client saw | No 500 or 499 |
| No caller starves another | On `19db5ef`, 20 s each: 1,002 lists of 4 MB, 600 callers that never read, 600 slow bodies, 66 batches of a million ids, 24,000 idle connections | No node stopped, and every small call beside them succeeded. |

Beside the lists, a put waited up to 3.5 s and a new connection 7.8 s, and a 400 KB list on the same token could get 429. A freshly
started node answered only 60 of the lists. The same node answered 1,058 a few minutes later, and the cause was not found.

## What was found

- **`accept-loss` waits for ever if the node's machine loses power during the call.** It was still waiting after 265 s in run 5.
  `backup` and `scrub` send their requests in the same way. A second `accept-loss` worked.
- A replica that crashes before a repair offers only its last checkpoint. In run 12 it had offset 15 of a log that had passed 1,200.
- After a repair has lost a subject's only rows, erasing that subject says `nothing_found`. Run 12 had 43 such answers.
- A primary that stays out answers writes with 429 `overloaded`, and reads with 503.
- On a host's bundle, `up --wait` went on waiting for stores that had found the authority on old disks.
- An export in flight during `down` logs an error about a recycled request.

## Mistakes of the harness

Run 1 and the first half of run 9 came before the code that counts rows exactly, so they say nothing of counts. In run 2 and the second
half of run 9 the restores failed for want of a backup, and in that half H started late. The first crowds sent a wrong `Host` header,
got 400, and were run again.

## Not tested here

- PostgreSQL, Redis, standby agents, kept rows and store faults.
- Leases, relays, webhooks, clock steps, slow disks, large values and damaged files.
- Crowds over gRPC or frames, and rates near capacity.
- On the restructured code in full: rollback of the authority or of a primary, late stores, crowds, full disks and floods.
