# The write tail across machines

## The problem

At 2M writes/s on ten units, the worst store's p99 was within 25 ms in four, and 30 to 110 ms in the rest. Nobody knew how much
was the product's. All figures are from 8-core virtual machines on shared hosts, joined by tunnels.

## How it was taken apart

A throw-away build logged, for every 50 ms, the slowest write, wait in the gate, barrier round trip and sync, beside the JVMs'
safepoints and each machine's steal time. A C program on the same machines timed its own sleeps, a TCP echo, and a bare write:
client to store to authority and back, with a sync. Settings came from a file, so one run could try eight of them in shuffled
slots of 4 s. That mattered, because two runs of one build differed by more than any setting.

| A write to a ledger shard, one unit, mean | ms |
|---|--:|
| Waiting in the client, by subtraction | 4 |
| The client's round trip | 2.5 |
| The gate: the authority's round trip | 2.2 |
| The gate: the node's gap between rounds, the relay's, and the hops between them | 2.7 |
| Sync | 0.6 |

## Causes

| Cause | Evidence | Whose |
|---|---|---|
| The network stalls for 200 to 500 ms | A bare echo stalled at the same moments. One such second gave a queue a p99 of 186 ms. | The machines' |
| A machine is slow for minutes | Like nodes synced in 0.3 ms on one and 1.6 on another. The worst unit of two runs had the most steal: 1.3 and 2.1 cores. | The machines' |
| Packets to the authority | Its round trip was 2 ms for one unit, and 2.3 to 5 for ten | Both |
| Every overlapping round went to all five members | The rule was "the last round has not passed", which is nearly always so when a round trip is longer than the gap | Mended |
| A sparse stream waited up to two lingers | The linger was checked only at a write or a tick. A queue was the worst store in 10 of 10 units, by 1.3 to 3.6 ms over the unit's p99. | Mended: it leaves on the beat. Then 0.2 to 1.4 ms in six units; the other four had one machine slower than the rest. |
| Connections dealt to threads before use | `many-nodes.md` | Mended |

Collections, syncs and stalled virtual cores together explained under a fifth of the writes over 25 ms.

## Options

Ten units at 2M writes/s. "Slowest" is the median over 50 ms windows of a node's slowest write. Compare rows only within a run.

| Run | Setting | Mean, ms | Slowest, ms | Over 25 ms | Authority machine's cores | Store machine's |
|--:|---|--:|--:|--:|--:|--:|
| 1 | As it was | 18.7 | 27.6 | 12.4% | 3.5 | 4.7 |
| | The linger does not grow until a third batch is silent (the rest of this run too) | 18.9 | 27.5 | 12.8% | 3.7 | 4.5 |
| | Linger 4 ms | 17.8 | 25.6 | 10.2% | 3.8 | 4.7 |
| | Gap to the relay 0.5 ms | 18.7 | 27.4 | 13.0% | 3.9 | 4.7 |
| | Ask all only after 6 ms | 17.9 | 26.8 | 9.5% | 3.6 | 4.3 |
| | The same, with no relays | 32.5 | 45.1 | 77% | 4.6 | 4.5 |
| 2 | Ask all only after 12 ms | 16.6 | 22.9 | 11.5% | 3.6 | 4.1 |
| | And gaps of 0.5 ms to the relay, 3 from it | 16.0 | 22.0 | 10.1% | 3.2 | 4.0 |
| | And 0.5 and 6 | 17.3 | 25.1 | 10.3% | 2.8 | 3.8 |
| 3 | Ask all whenever rounds overlap | 14.2 | 21.4 | 2.4% | 3.2 | 4.3 |
| | **Ask all when a round has taken thrice the usual** (the rest of this run too) | 13.8 | 21.3 | 1.4% | 3.0 | 4.2 |
| | 16 streams count as crowded | 14.4 | 21.0 | 1.7% | 3.2 | 3.9 |
| | The same, with a beat of 6 ms | 13.7 | 19.8 | 1.9% | 3.1 | 4.2 |
| | The same at 8 ms, with a relay's gap of 3 ms | 14.3 | 20.7 | 1.0% | 2.7 | 3.5 |

A fixed wait before asking all would have cost 10 ms for each pause of a member on one machine, where the old rule cost 2. Thrice
the usual time keeps both. No other setting moved the mean by much over a millisecond, and each trades against one machine's
figures, so none was taken. A shorter linger helps the quiet machines and loads the slow ones, which decide the gate.

Two changes outside the product were run whole. A fourth machine a unit, for the replicas, took the worst stores from 25–41 ms to
25–39. One client a load machine, not 16, took the middle unit's median from 15 ms to 11.

## Wrong guesses

- **That the tail follows the rate.** One unit had a worst p99 of 24 ms at 120,000 writes/s, and used 85% of the CPU that it did at
  200,000. The cost is in messages and wake-ups, and those follow the beat.
- **That the growing linger cost 2 ms.** One unit showed so twice, with the settings in a fixed order. Shuffled on ten, it was nothing.
- **That the probe was free.** With a timer on every core and 100 echoes a second, it took a sixth of a core. It was cut down for
  run 3 and after, so some of that run's gain over run 1 may be the probe's.
- **That the scheduler, heap growth or pauses were to blame.** A sleeping thread woke over 5 ms late in under 2% of windows.
  Separate scheduling sessions were therefore not tried.

## The miss

The gate is not met at 2M writes/s. A store's p99 is about twice the bare write's, so it needs a bare p99 of about 12 ms on all 30
store machines at once. In the last two runs no tuning could have passed, since the bare write missed 25 ms in three units and in
one. In two earlier runs it stayed at 20 ms or less, and there the miss is partly the product's.

The bare write shared the machines with the load, so it is not a floor independent of the product. An attempt to time it alone, just
after the nodes were killed, had a median near 6 ms and stalls of 100 to 400 ms on every machine, for a reason not found.

## Not tried

- Holding back a restarted node's readiness until its code is compiled. In its first 10 s of service, the compilers took 1.9 cores
  of the machine that had been killed.
- Syncing the log while the barrier is out. It would save the 0.6 ms, and put unjudged writes on the disk.
- Another congestion control than the machines' BBR.

## Stored data

The first test of large stores capped only the heap. On 4 GiB machines, with up to 13.5 GiB of data, nothing needed mending. A
key-value erasure took 2 to 4 times as long at 100M rows as at 1M, and an append log's 4 to 8 times. In a cluster that was lost in
the round trips: erasures were quickest at 100M rows, probably because the JVMs had run longest.
