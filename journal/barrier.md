# How a store learns of a tombstone in time

## The problem

Once an erasure is acknowledged, no store may accept the old generation. An erased subject has no next writer to
bring a newer token, so the tombstone has to reach the store, and the store has to know that it has missed none.
There are about 40,000 generation checks for each erasure (200,000 writes/s against 5 erasures/s).

## Options

The figures come from a throw-away feasibility study on one shared 32-core virtual machine, over loopback.

| Option | Cost | Why not |
|---|---|---|
| Look up each write in etcd | 20,600 look-ups/s on 8 cores; 724,000/s in batches of 100, at 11 ms p50 | More CPU than the writes themselves, and it needs a leader |
| Look up each write in Valkey | 352,000/s on 6 cores | One unreplicated server decides safety |
| Cache look-ups for a second | Nearly free | Wrong for up to a second after every acknowledgement |
| Lease on a local copy | No round trip | A frozen clock makes it wrong, and a dead store delays every acknowledgement |
| **Quorum barrier on a local copy** | 0.17 ms p50 and 0.35 ms p99 for 14 stores at 500 barriers/s each; 0.23 core on each authority node | Chosen |

The barrier needs no clock and no leader. With one of three authority nodes frozen, its latency did not move
(0.19 / 0.47 ms). Raw Netty was a third cheaper than gRPC (21 µs against 32 µs on the server), which did not justify a
second transport. Its known ceiling is that every authority node answers every barrier: two cores saturated near
110,000 barriers/s.

## Details that were not obvious

- **Committed is not applied.** Ratis's majority-committed watch returned before any follower had applied in 8 to 45
  of 2,500 cases. The authority asks its members what they have applied.
- **A round is cleared member by member.** The first sketch waited for a majority of replies, took the highest
  position and fetched up to it. That stalls if the one member that is ahead then dies. Now a member clears a round once
  the node holds all that it reported, and any majority of cleared members passes the round.
- **Rounds overlap.** With one round in flight, a write waits up to two round trips. Rounds go out at a capped rate
  whether or not the last has passed, and an answer to a later round also clears the earlier ones.
- **Only the quickest majority is asked**, with a round to all after 4 ms; see `capacity.md`.
- **Only one member is asked for many fences.** Otherwise a bulk erasure would cross the network three or five times
  to every node.
- **A barrier is not enough for a replica.** A primary can learn of a reopening from a single authority node, and accept
  a row at the new generation. Its replica's barrier may be answered by the other two, so the replica would drop a live
  row as erased. Each log frame therefore carries the fence position at which it was admitted, and replay waits for it.
  This came out of reasoning about "a store may briefly be ahead", not from a failure.
