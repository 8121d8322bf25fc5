# Checking three copies with the bench

The figures come from a 32-core machine that was shared with builds and other clusters, at load averages of 26 to 117.

## Problem

The checker knew one node for each shard. A takeover can go wrong in ways that it could not see: an old value is read, a
resent job is run twice, a finished job comes back, or a follower silently lacks rows.

## Stale reads

| option | verdict |
|---|---|
| The workload's own reads | They judge only whole first pages, by their number of rows. Subjects small enough for that are seldom written just before the read, and an old value passes. |
| Read a write back through the client | The client has learnt of the new primary by then, so the deposed one is never asked. |
| **Read a sample back from every copy, directly** | A copy may refuse, but an answer must hold the write. A frozen primary wakes up to reads of what only its successor has. Chosen, at 100 writes a second. |

## Jobs

A job that is stored twice is also finished twice, so the final scan finds nothing. Counting deliveries would blame every
takeover, which redelivers. A job's id survives both, so two ids for one write are two jobs. To show that a finished job
stays away, the history needs the time at which its ack was confirmed, and `WorkerListener.acknowledged` now gives it.

In two early runs the workers stopped for good at a takeover, with 72 and 217 jobs taken and never acknowledged, and no
check said so. `jobs_unacknowledged` now does.

## Order

Two overwrites that are in flight together may apply in either order, unless they share a client. Writes used to go round
the clients, so a resent write that undid a newer one would nearly always have been excused. An overwrite now goes through
the client that first wrote its key.

## Refusals that nobody heard

An audit event with no refusal at a client was a violation unless a write went unanswered. A client that resends hides
such refusals. The first rule allowed one for each write and process, but the client asks a node that cannot verify again
every 250 ms. Now a write explains any number, but only if it was in flight during a fault or a takeover in its store.

## Isolation

The shard map hands out the host name from `cluster.json`, and each JVM resolves it with its own hosts file, so the relay
needed no change. A cut now fails the run unless the relay has carried the node's traffic with another copy.

## Cost

`GeneratorBenchmark` with `main.json` and one fault listed, at 500,000 writes/s, in three alternating runs of 8 s. It leaves
out the read-backs.

| | CPU-s a million | history bytes a write |
|---|---|---|
| 0.1.0 | 4.50, 4.32, 4.61 | 17.7 |
| with these checks and figures | 4.11, 4.29, 5.00 | 18.7 |

`settled_s` keeps no histogram for each second. A p99 is within 25 ms exactly when at most 1% of the writes were slower, so
two counters for each tenth of a second do.

## Evidence

Before the nodes read a write's sender, the client already resent. The checker reported `write_stored_twice` in all three
runs that it judged then, each with the append log's primary killed or frozen.
