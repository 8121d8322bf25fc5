# Fault tests

In each run the [bench](../../docs/testing.md#the-bench) recorded its clients' history while nodes failed, and checked it.
[Each promise and its check](promise-checks.md) says what that covers.

## On one machine

    testing/bench/check workloads/NAME.json [OPTION...]

This fails on a violation, a failed bystander write or an unfinished erasure. Each row below is one run.

### The named failures

These ran unchanged, at 200,000 writes/s, once each, on an otherwise idle 32-vCPU AMD EPYC virtual machine whose host had other tenants.
The first three ran next to the same workload on `baseline-bench`, whose figures are in brackets. The first two ran at `7ed85b6`, the third
at `8f79399`, and the last at `1962c5d` on another host. No run had a violation, and none that printed its report had a failed bystander write.

| Workload | Events checked | Longest bystander wait | Write p99 | Also |
|---|--:|--:|--:|---|
| `queue-backlog` | 197,427,165 | 0.48 s (1.5 s) | 12 ms (218) | 9,219,500 jobs done and 139 left (2,455,516); 43,546 refusals, each audited |
| `store-down` | 106,467,549 | 0.84 s (2.4 s) | 35 ms (193) | The backlog of 9,000 complete 6.2 s after the restart command (10.1 s); every other store confirmed within 0.35 s at p99 |
| `restored-replica` | 127,153,685 | 0.73 s | 85 ms | The burst of 108,000 complete in 12.6 s at p99 (about 180 s); 54,548 refusals, each audited |
| `authority-faults` | 98,444,677 | 57 ms | 14 ms | The 500,000-row subject complete in 0.57 s |

- `store-down` reports 177,636 writes/s, because `ledger` takes 36% of the writes and is dead for 50 of the 120 s. While `ledger` recovered,
  its writes had a p99 of **782 ms** (1,454), against a goal of double its usual. Over the whole run it had 103 ms, and 95 reads failed.
- `restored-replica` takes under five minutes and 37 GB of disk. Other writes slow down during its burst, which takes nearly all the cores.
  The restored replica was serving and caught up in 12.5 s, and the one on an old disk in 9.8 s. Replays refused erased records
  in 194,570 audit events, and no erased row was served. On `baseline-bench` the run was stopped just after its check, before its report.

[Forty million tombstones](tombstones.md) has a page of its own.

### On a shared machine

These ran on a 32-core AMD EPYC virtual machine that other work kept at the load average shown, so
their times say little. No run that reached its check had a violation or an unfinished erasure.

| Workload | Load | Events checked | Erasures | Refusals seen | Audit events | Bystander failures | Longest bystander wait |
|---|---|--:|--:|--:|--:|--:|--:|
| `queue-backlog` | 30-140 | 166,122,256 | 3,900 | 45,968 | 45,968 | 0 | 1.3 s |
| `store-down` | 130-260 | 44,616,095 | 9,375 | 41,580 | 57,512 | **1,461,770** | 111 s |
| `store-down-30-minutes`, on 4 cores | 30-350 | 9,952,283 | 9,200 | 6,098 | 6,098 | 0 | 9.5 s |
| `authority-blackout --writes-per-s 20000` | 85-225 | 10,052,203 | 300 | 1,903 | 1,903 | 0 | 7.7 s |
| The same with `--ride-through-s 5` | 150-200 | 10,058,577 | 300 | 1,945 | 1,945 | 0 | 1.3 s |
| `small`, on 2 cores | 160-220 | 284,607 | 125 | 672 | 672 | 0 | 9.8 s |
| `overlapping-faults` | 100-140 | 1,936,480 | 2,550 | 37,586 | 38,310 | 0 | 7.5 s |
| The same with `--lease-s 3 --seed 14` | 180-350 | 1,976,591 | 2,550 | 282,628 | 300,960 | **979** | 40 s |
| `overlapping-faults` again, on the code of `ba44b77` | 10-75 | 1,979,779 | 2,550 | 12,994 | 13,136 | 0 | 2.4 s |
| `authority-outages` | 100-190 | 2,302,330 | 2,700 | 42,940 | 42,970 | 0 | 15.6 s |
| `upkeep` | 85-225 | 2,289,266 | 2,700 | 14,935 | 14,951 | 0 | 1.5 s |

- `queue-backlog` held its 200,000 writes/s. The workers did 4.9M jobs in 180 s, and 4.1M were left.
- `store-down` got 40,000 of its 200,000 writes/s, and the bench itself sent them up to 91 s late.
- In the 30-minute run, `ledger` was dead for 1,800 s while 9,000 erasures arrived. All were complete 17.7 s after it was
  started, and until then its writes had a p99 of 300 ms. Every worker writes to `ledger`, so 204,171 jobs were left.
- With leases, nodes took over a minute to restart, so three of the five authority nodes were down at once for 43 s.
  The failed writes outlasted their 30 s of retries.
- There are more audit events than refusals seen when a refusal's answer does not reach the client.

### Overlapping faults

| Workload, at 5,000 writes/s | What overlaps |
|---|---|
| `overlapping-faults` | 30 faults on five authority nodes and a sharded ledger: a leader killed in a burst and its successor paused; a primary and its replica restored together, then cut off and killed as they return; a replica on an old disk while its primary's is empty |
| `authority-outages` | All three authority nodes killed, paused for 14 s and cut off, while stores return on old disks; one on an old disk while another is dead |
| `upkeep` | Kills, restores and old disks while every store purges within 6 s, patrols every 2 s, and four scrub their backups. Run it with `testing/bench/check-upkeep NEW_FOLDER`. |

In the first `overlapping-faults`, nine nodes came back from the past. Their copies held at least 162,530 erased rows, their gates
refused 99,374 log records, and none served an erased row. `upkeep` ended with 40,614 pairs of an erasure and a store
purged, after 12 scrubs and 9 to 85 patrol passes in each store.

### The bench against broken builds

Each of these [mutants](../../docs/testing.md#the-simulation) was built into a real cluster, once. No script repeats this.

| Mutant | Workload | Violations |
|---|---|---|
| `one-second-cache` | `small` | 93 `erased_data_served` |
| `no-quarantine` | `small` | **None** |
| `no-quarantine` | `overlapping-faults` | 60 `rows_after_complete`, 825 `erasure_lapsed` |
| `restore-skips-log` | `every-fault` | 52,487 `acknowledged_write_lost`, 156 `stale_read` |
| `refusal-not-spooled` | `authority-outages` | 198,897 `refusal_not_audited` |

## On separate machines

A [deployed](../../docs/deploying.md) cluster with TLS on was put through the faults below, while `bench` recorded and checked its
clients' history. Twenty-one runs, with 240 million events, had no violation or failed bystander write.

Two runs each found a stall that the bench does not count, and each was repeated after its fix with the same seed and schedule:
run 4 as run 6, and run 12 as run 16. **Only runs 18 to 21 used the final code.**

| Runs | Commit | Differs from the row above in |
|---|---|---|
| 1 to 5 | `7ed85b6` | |
| 6 to 14 | `8f79399` | How a [halting node exits](../halting.md) |
| 15 to 17 | `271ba5a` | How long an erasure counts as in flight |
| 18 to 21 | `dce7dcd` | What happens if sending the next erasures throws an exception |

### The machines

Virtual machines: AMD EPYC, 4 GiB a core, Debian 12, ext4, OpenJDK 17. Their speeds differ by up to a factor of two, and their
traffic went through tunnels. The servers were about 70 to 90% busy when looked at. The times below are single observations.

| Machine | Cores | Runs |
|---|---|---|
| A | 4 | `authority-0`, `search`, `worker-notices`, `ledger-replica-a` |
| B | 4 | `authority-1`, `documents`, `queue-statements`, `queue-notices` |
| C | 4 | `authority-2`, `ledger-replica-b`, `warehouse-replica` |
| D | 4 | `authority-3`, `ledger-1`, `worker-payments`, `documents-replica` |
| E | 4 | `authority-4`, `ledger-0`, `warehouse`, `worker-statements`, `queue-payments` |
| L | 6 | The bench, and a second client |

`ledger` has two shards. `search-0` is A's [relay](sizing.md#relays), and `queue-payments-0` is D's and E's. `ledger`,
`warehouse` and `documents` are patrolled every 10 s. Each authority node has a webhook receiver beside it.
Runs 8, 15 and 17 had [leases](../../docs/leases.md): `always` for `ledger` (4 s) and `queue-statements` (2 s), and `outage` for
`warehouse` (3 s) and `documents-replica` (5 s).

### The commands

```sh
cenotaph init --topology topology.json --dir office      # then copy each bundle to its host
cenotaph up --wait --dir DIR                             # on each host, and again after each fault
cenotaph bench --cluster office/cluster.json --workload workloads/deployed-NAME.json \
  --purge-every-s 25 --seed 20202 --duration-s 210
```

Each run began with empty disks. The second client was a throw-away script that shares no code with the bench. It wrote, erased
and read over HTTPS, in 10,000 to 30,000 calls a run, and judged its own record. It got no wrong answer. It flagged the
stalls of runs 4 and 12, 18 reads that got a 500 in the seconds between a disk's filling and its node's stop, and four calls that got a 500
from a node that was being stopped in run 19.

| NAME | Writes/s | Clients | Also |
|---|--:|--:|---|
| `bursts` | 6,000 | 4 | Two bursts of 1,500 erasures |
| `crowded` | 8,000 | 64 | 20,000 earlier erasures, enough for an empty store to [skip their sweeps](../../docs/architecture.md) |
| `ledger` | 6,000 | 64 | Three quarters go to `ledger`, with values of up to 3 kB |
| `many-fences` | 6,000 | 64 | Three bursts, each of which fills and [seals](tombstones.md#restarts) a segment of the fence log |
| `storm` | 30,000 | 64 | 85% are refused |

| Fault | How it was made |
|---|---|
| Power loss | Every process killed with its connections left open, and the data disk's unsynced writes dropped |
| Partition | Packets between the sides dropped, in both directions or in one |
| Destroyed machine | Deleted with its disk. A new one with the same address got the same bundle. |
| Full disk | `fallocate`, then `cat /dev/zero >> FILE` in a loop |
| Empty or old disk | SIGKILL, then the data folder deleted or replaced by an earlier copy |
| Clock step, pause | `date -s`; a node or all of a machine's nodes frozen |
| During a flush, purge or transfer | Made once RocksDB's threads had written 4 MB, or 20 MB of the snapshot had arrived |

### The runs

| Run | Workload | Seed | Seconds | Events checked | Erasures | Refusals seen | Audit events | Longest bystander wait |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1: flood | `many-fences` | 20101 | 190 | 33,188,650 | 551,900 | 630,962 | 632,533 | 14.0 s |
| 2: empty and old disks | `crowded` | 20201 | 210 | 6,291,985 | 4,100 | 39,006 | 39,007 | 0.6 s |
| 3: power | `ledger` | 20102 | 210 | 5,041,263 | 4,100 | 31,451 | 31,451 | 1.9 s |
| 4: full disks | `ledger` | 20202 | 210 | 5,080,294 | 4,100 | 30,748 | 30,750 | 1.5 s |
| 5: three authority nodes | `bursts` | 20203 | 130 | 3,303,080 | 4,040 | 33,057 | 33,057 | 12.1 s |
| 6: run 4 again | `ledger` | 20202 | 210 | 5,042,661 | 4,100 | 29,538 | 29,548 | 1.1 s |
| 7: wiped authority nodes | `storm` | 20104 | 210 | 20,567,967 | 2,100 | 5,596,108 | 5,596,206 | 16.5 s |
| 8: network and clocks | `crowded` | 20105 | 200 | 6,213,578 | 4,000 | 55,399 | 55,399 | 15.4 s |
| 9: relays, rolling restart | `crowded` | 20204 | 210 | 6,379,638 | 4,100 | 42,153 | 42,160 | 0.7 s |
| 10: destroyed machine | `bursts` | 20106 | 220 | 5,264,677 | 4,760 | 79,178 | 79,185 | 1.0 s |
| 11: a transfer's sender | `storm` | 20205 | 200 | 19,518,536 | 2,000 | 5,305,778 | 5,305,778 | 0.6 s |
| 12: flood | `many-fences` | 20206 | 190 | 34,545,661 | 551,900 | 792,333 | 792,851 | 13.8 s |
| 13: recovery | `crowded` | 20107 | 130 | 4,861,547 | 3,300 | 258,122 | 258,122 | 0.5 s |
| 14: a transfer's receiver | `storm` | 20108 | 170 | 16,750,646 | 1,700 | 4,539,560 | 4,539,560 | 0.5 s |
| 15: empty and old disks | `crowded` | 20109 | 200 | 5,941,332 | 4,000 | 37,446 | 37,451 | 0.2 s |
| 16: run 12 again | `many-fences` | 20206 | 190 | 33,200,586 | 551,900 | 576,786 | 579,534 | 3.1 s |
| 17: network and power | `ledger` | 20110 | 170 | 4,236,267 | 3,700 | 152,422 | 152,425 | 12.5 s |
| 18: full disks | `ledger` | 30101 | 125 | 2,959,329 | 3,250 | 18,866 | 18,877 | 0.8 s |
| 19: relays, hasty restarts | `crowded` | 30201 | 125 | 4,053,716 | 3,250 | 89,474 | 89,497 | 19.2 s |
| 20: a wiped authority node | `storm` | 30102 | 150 | 14,880,397 | 1,500 | 4,031,530 | 4,031,530 | 0.3 s |
| 21: mixed | `bursts` | 30202 | 130 | 3,256,707 | 4,040 | 20,818 | 20,819 | 0.5 s |

There are more audit events than refusals seen when a refusal's answer does not reach the client. A write to a node that is
down is no bystander's, so the last column leaves out the longer waits below.

### What each fault cost

"Back" is the time that `up --wait` or `start --wait` took. A first `up --wait` takes 12 to 21 s.

| Run | Fault | What happened |
|---|---|---|
| 2, 15 | Three primaries restored from backups. Old disks for three primaries, a replica and an authority node; empty ones for two primaries, three replicas and an authority node. Two nodes killed again as they started. | Stores were back in 6 to 29 s, and authority nodes in 11 to 34 s. |
| 3 | Power loss of E and of C during a flush, of D, and of all five during a purge | Back in 13 to 40 s |
| 4 | Full disks on E, D, C and A for 10 to 20 s, two during a flush and one during a purge | **Two store nodes froze as they exited**, and 929 erasures stayed partial until they were killed. |
| 6 | The same | No node froze. Back in 18 to 33 s once there was room. |
| 5 | Three authority nodes: the leader paused, then killed; an old disk; an empty one; all paused for 12 s | Writes kept their rate until all were paused. Back in 11 to 13 s. |
| 7 | `authority-2` wiped, then a power loss of C. `authority-1` wiped with B's network capped at 100 Mbit/s, and the leader killed. | Writes kept their rate, but refusals took up to 5 s, and **a bystander waited 16.5 s**. The cause was not found; B also holds primaries. |
| 11 | `authority-2` wiped with C's network capped at 100 Mbit/s, and the leader killed during the snapshot's transfer | Writes kept their rate. Back in 41 s. |
| 14 | `authority-2` wiped, and a power loss of C during the transfer | Writes kept their rate. Back in 43 s. |
| 8 | Packets lost, repeated and reordered. Three one-way cuts; A cut off; three sides, none a majority; two minorities in turn. E paused, then all five. Clocks from a day behind to a year ahead, L's included. | Stores with no majority held writes, then refused them. They took them again within 5 s of each heal. |
| 9 | A's relay paused and killed, and E's killed. `down` and `up --wait` on a host every 35 s, whether or not the last was back. | Back in 21 to 72 s. E's stores served in 15 s, and its authority node took the rest. |
| 10 | Power loss of all five; then C destroyed, and replaced 56 s later | Back in 22 to 23 s, and in 27 s |
| 10 | After the load: a primary's log deleted; every authority disk wiped, then `cenotaph restore` from a backup | The restore took 13 s, and kept two fences that only the stores held. |
| 13 | Every authority node killed, three disks wiped, then `cenotaph recover` | No write was accepted for about 30 s. |
| 17 | Three sides; a one-way cut; D paused; two clocks stepped; power loss of E during a flush, then of all five | Writes went on within 5 s of each heal. Back in 28 to 41 s from the last. |
| 18 | Full disks on E and C during a flush, and on D and A during a purge; power loss of E during a flush | Every store node stopped, and none froze. Back in 20 to 32 s. |
| 19 | Relays paused and killed. `down` and `up --wait` on a host every 20 s, whether or not the last was back. | Three authority nodes were out at once, so all writes waited 19 s. Back in 19 to 73 s. |
| 20 | `authority-2` wiped with C's network capped at 100 Mbit/s, and the fence group's leader, which was not the sender, killed during the transfer | Writes kept their rate. Back in 30 and 33 s. |
| 21 | E's relay killed; a full disk on B; power loss of A just after a burst | Back in 22 to 46 s |

### A flood of erasures

`many-fences` sends 260,000 erasures at once, in 260 calls, at 60 s and again at 130 s. C and E lost power 3 s into the first
flood, and A and B 5 s into the second. Each was started 3 s later.

| Run | Stores served in | Slowest authority node was ready in | Acknowledgement, p99 | Completion, p99 |
|---|--:|--:|--:|--:|
| 16 | 12 to 20 s | 73 s | 26 s | 57 s |
| 12 | 12 to 110 s | 84 s | 134 s | 147 s |
| 1 | 8 to 32 s | 84 s | 36 s | 56 s |

An authority node that restarts replays the flood, and `up --wait` waits for it. In runs 1 and 12, E's was still doing so when A
and B failed, which left no ready majority: all writes waited 14 s.

In run 12 almost no erasure was then acknowledged for two minutes, and A's and B's stores could not start.
[The journal](../fault-runs.md#the-flood-again) has the evidence. Run 16 did not stall. That is one run, and a milder one: E's
authority node was ready 4 s after the second fault, against 15 s in run 12.

### Not tested here

- Since `8f79399`: the loss of a snapshot's sender or receiver, a destroyed machine, recovery,
  three authority nodes, and the [calls in words](promise-checks.md).
- Slow disks and large values, since [an earlier round](../fault-runs.md#the-frozen-code-checked-by-someone-who-wrote-none-of-it).
- Torn sectors, and disks that acknowledge an `fsync` falsely.
- Destroying a primary's machine, which [loses the writes in its log](../../docs/stores.md).
- PostgreSQL and Redis.
- Rates anywhere near capacity, and stores large enough for RocksDB to merge ten runs. [Sizing](sizing.md) has one fault at a high rate.
