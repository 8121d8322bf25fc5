# Fault tests, third round: three copies

These runs checked [three copies of each shard](../../docs/copies.md) on separate machines, with TLS, at 200,000 writes/s. The checker is a model
that wrote none of the code. It listed the promises first, and then compared what two clients sent and received with each of them.

Twelve bench runs checked 1.5 billion events. A second client added a million writes and 5,800 erasures. No confirmed write was lost or stored
twice, no read was stale, no erased row was accepted or served, and no refusal lacked its event. [Two stalls](#what-was-found) were found and fixed.
**Only runs 9 to 11 used the last commit tested, `4db599e3`.** There the waits met their goals, except for a primary that is cut off from the authority alone.

## The promises, and the check for each

| Promise | Check | Result |
|---|---|---|
| No confirmed write is lost | The bench's final scan. The second client lists its rows, and has each copy count them. | Held |
| A resent write is stored once | The bench. The second client repeats idempotency keys at other nodes, and repeats old ones on purpose. | Held |
| No write fails when one machine does | Both clients | Held |
| A deposed primary confirms nothing and serves no stale read | The bench's read-backs. The second client keeps sending reads and single writes to every node, frozen and cut-off ones too. | Held |
| A write that got 421 is not stored, and the answer leads to the primary | The second client | Held |
| Queues keep their jobs and acks | Both: no job is missing, has two ids, or is handed out after its ack | Held |
| Nothing old gets in or out after an acknowledgement | Both: stale writes and lists at every copy, and lists at a replica | Held |
| Complete means every copy, and `pending_nodes` names one that is down | Both count at every copy. Erasures during an outage are compared with its times. | Held |
| The count stays zero | Both count again at the end. | Held |
| A certificate has each copy as confirmed or written off, and names lost disks | The second client reads each one. The bench verifies 100 signatures. | Held |
| Every refusal is on record, even if its machine is then lost | Both search the audit trail for each refusal. Run 6 wipes a spool. | Held |
| An old or empty disk never takes over, and is rebuilt with no operator | Runs 3, 5, 6 and 10 | Held |
| A written-off node is not waited for, and is wiped when it returns | Run 5 | Held |
| Replicas follow a new primary | The bench compares them at the end. | Held |
| A refused write delays no other | The bench's history | **Broken in run 4**, then fixed |
| No takeover without a fault | The shard map, four times a second | None seen |
| The longest wait is within its goal | Both clients | See [the waits](#the-longest-waits) |

## Machines and method

Twelve virtual machines with AMD EPYC processors, 4 GiB a core and OpenJDK 17. Ten servers, A to J, had 8 cores each. The bench had another 8, and the
second client 4. Such machines differ in speed by up to a factor of two, and their traffic went through tunnels that use their own cores.

`init` placed five authority nodes on A to E, the standard 14 stores, and one more queue for the second client. `ledger` and `warehouse` had four
shards and `search` two. Every machine led at least one shard at the start. The servers were about 75% busy. With no fault, a write's p50 was
26 ms and its p99 59 ms, so **the goal of a p99 within 25 ms beside a bad follower could not be judged here**.

```sh
cenotaph bench --cluster cluster.json --workload FILE --writes-per-s 200000 --duration-s SECONDS --seed SEED --keep
```

The workload had `main.json`'s mix, 40 million subjects, 16 clients, 5,000 workers, 5,000 reads a second, 300 erasures a minute and 30 s of warm-up. It had no
whales. One write in a thousand was stale. Each run had a new cluster, and faults were made from outside. A power loss drops what was not synced. The
machine is silent for 0.5 to 0.9 s as it goes, and then resets its connections.

The second client was a throw-away HTTPS script that shares no code with the bench. It kept one write under way on each of 12 shards, in all five
engines, and made 150 erasures a minute. It follows 421s, and also asks another node after each 100 ms with no answer. Calls stay open for 40 s, so a
woken node's late answers are judged too.

## The runs

Every figure is from a single run. A seed that appears twice is the same schedule again. "The leader" is the machine that led the authority's fence log.

| Run | Commit | Seed | Seconds | Faults | Events checked | Takeovers | Refusals seen | Audit events |
|--:|---|--:|--:|---|--:|--:|--:|--:|
| 0 | `795e5736` | 61000 | 60 | None | 63,983,313 | 0 | 17,995 | 17,995 |
| 1 | `795e5736` | 61001 | 185 | For 6 s each: the leader frozen; F frozen; G cut from the servers; H cut from everyone; one-way cuts from I and to J; F cut from the authority; five against five | 149,573,427 | 22 | 45,875 | 47,515 |
| 2 | `795e5736` | 61002 | 130 | Power loss of F; of E, silent for 6 s; of the leader; of all ten | 111,882,425 | 24 | 56,219 | 60,067 |
| 3 | `795e5736` | 61003 | 210 | The leader destroyed, and replaced a minute later; SIGKILL of F's nodes; then of the leader's | 167,311,457 | 6 | 48,485 | 48,485 |
| 4 | `cc637495` | 61004 | 190 | Slow disks for 15 s each: J and F at 20 operations a second; F again, now with followers only; I at 5 MiB/s; E, which led both of the authority's logs, at 100 operations a second | 153,483,377 | 6 | 44,898 | 44,944 |
| 5 | `cc637495` | 61005 | 240 | Four primaries' data, logs and backups put back by 20 s; H killed, and I 3 s later; F killed, written off, and started on its old disk | 188,653,104 | 27 | 55,213 | 55,219 |
| 6 | `b17128f8` | 61006 | 190 | **At 30,000 writes/s.** F to J cut from the authority for 17 s, and G wiped meanwhile; cuts between single copies; 20% packet loss on I; four overlapping freezes; B wiped and E without power, 1 s apart; H wiped, and without power 10 s later | 26,073,327 | 31 | 90,312 | 93,837 |
| 7 | `b17128f8` | 61002 | 130 | As run 2 | 109,552,271 | 27 | 47,468 | 47,713 |
| 8 | `847befa3` | 61004 | 190 | As run 4, but E led only the audit log. The leader's disk was slowed too, after the bench's load had ended. | 153,486,490 | 6 | 45,280 | 45,314 |
| 9 | `4db599e3` | 61001 | 185 | As run 1 | 149,190,533 | 20 | 44,551 | 46,226 |
| 10 | `4db599e3` | 61003 | 210 | As run 3 | 167,337,303 | 7 | 48,693 | 48,694 |
| 11 | `4db599e3` | 61011 | 80 | The leader's disk at 100 operations a second; power loss of G; of all ten | 74,894,318 | 26 | 65,623 | 68,217 |

No run had a failed bystander write or an unfinished erasure, nor a violation but for a [mistake of the harness](#mistakes-of-the-harness). Events may outnumber
the refusals seen, since an answer can be lost. While a shard had fewer than two copies, some writes ended `Unknown` or `Overloaded`, and the bench retried them.

## The longest waits

Seconds from a write's first sending to its confirmation. The first figure is from the bench's history, and includes the backlog that built up
meanwhile. The one in brackets is the second client's, where it wrote to a shard that was hit; "-" is under 0.4 s.

| Fault | Goal | Runs 1 to 5 | Runs 7 and 8 | Runs 9 to 11 |
|---|--:|---|---|---|
| A machine's nodes are killed | 0.5 | **0.57** (-), **0.66** (0.49), 0.42 (-) | | 0.42 (-) |
| A primary is killed, and put back to an old disk | 0.5 | 0.47 (0.46) | | |
| Frozen | 1.5 | **1.54** (1.23) | | 1.16 (0.94) |
| Cut from the servers | 1.5 | **3.51** (2.92) | | 1.31 (1.20) |
| Cut from everyone | 1.5 | 1.46 (1.16) | | 1.29 (1.26) |
| One-way cuts | 1.5 | 1.16 (1.03), 1.45 | | 0.98 (0.90), 1.37 |
| Cut from the authority alone | 1.5 | 1.31 (1.16) | | **3.03** (2.84) |
| Power loss | 1.5 | **1.58** (1.23), **1.52** (1.43) | **1.57** (0.95), 1.18 (1.15) | 1.37 (1.26) |
| The leader is destroyed | 2.5 | 2.12 (1.48) | | 1.54 (1.41) |
| The leader is frozen | 2.5 | 2.00 | | 1.70 (1.37) |
| The leader loses power | 2.5 | 1.51 (1.19) | 1.74 (1.14) | |
| The leader's nodes are killed | 2.5 | 1.08 (0.92) | | 1.56 (1.18) |
| Followers on a slow disk | | Under 0.4 | Under 0.4 | |
| Primaries on a slow disk | 3 | 1.62, 1.76 (1.51), 1.51 (1.43) | 1.59, 1.76 (1.62), 1.40 (1.32) | |
| The same, beside a leader of the authority | 3 | **13.52** (3.74) | 1.09 (1.04) | 1.31 (1.08) |
| Five against five, for 6 s | | 7.68 (7.28) | | 7.52 (7.29) |
| Two of three copies killed, and one started 2 s later | | 20.9 (19.6) | | |
| Power loss of all, and `up` 2 s later | | 42.5 (32.0) | 30.5 (28.1) | 35.6 (29.5) |

A slow disk's goal is for the hand-over. That took about 1.5 s from the disk's slowing, and 2.9 s in run 11, where the leader shared the disk. A destroyed
machine's replacement had all its copies in sync 38 and 44 s after `up`, under full load. Erasures waited for it, and named its nodes.

## What was found

| Finding | Run | Since |
|---|--:|---|
| A new primary took 1.84 s from its accepted set to serving, where some tens of milliseconds are usual. It was probably behind a checkpoint or backup. | 1 | `793ab1bc` lets a takeover pass those. It did not recur. |
| **Slow refusals held up other subjects' writes for 13.5 s.** After a takeover the Java client resent each unanswered refusal alone, and waited for its audit event, whose leader had the slow disk. The cause was read from the code. | 4 | Fixed by `8bc701d5`. Run 8 waited 1.09 s. |
| The authority's leader keeps its place on a slow disk, and a takeover needs two of its commits. With both of its logs led there, a hand-over took 5.7 s. | 4 | Open. Later runs had only one log's leader on the slow disk. |
| With takeovers after 0.9 s of silence, several waits just missed 1.5 s. | 1, 2 | `6b492413` made it 0.75 s. Run 7 still had one of 1.57 s. |
| A primary that is cut off from the authority alone keeps its shard for 2.7 s. | 9 | Deliberate since `da44353d`, and in the manual |
| After a power loss of all, writes resume 20 to 30 s after `up`. In run 2 the authority logged nothing for the first 18 s. Some shards then change hands more than once, and one reported for 2 s that it had stopped, until its last copy answered. | 2, 7, 11 | Open |
| While a shard's second copy was starting, the survivor claimed and gave up an epoch every 1.25 s, six times in all. | 5 | Open. It ends by itself. |
| A replica's node cannot be written off, so a lost machine that had one keeps that shard's erasures partial. All ten machines had one. | 5 | The runbook now says so. |
| A primary that loses 20% of its packets is not replaced. A write waited 6.6 s. | 6 | Open |
| `rows_removed` was 0 in 11 to 16 of the second client's store results in each run with a power loss of all, where it had written a row. Replay had probably refused the row first. `nothing_found` was never claimed. | 2, 7, 11 | Not examined further |

## Mistakes of the harness

- The bench was not told of the second client's queue, because its workers would have taken the jobs. In runs 0 and 1 it therefore rejected all 100
  certificates, which confirm 15 stores and not 14. Later runs used a bench that was changed to expect one more.
- In run 2 the second client reported one refusal with no audit event. It had filed the refusal under the wrong store, and the event was there.
- In run 1 it did not time its deliberate repeats, and so missed the first wait.

## Not tested here

- Shards that must stop, `accept-loss`, raising a store to three copies, and recovering the authority.
- Large blobs, dead letters, purges, full disks, clock steps, leases and relays.
- Zones, clean restarts, and more than 270 s of load. A rebuild moved a few GB at most.
- gRPC callers other than the Java client, and the released client.
