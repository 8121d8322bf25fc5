# PostgreSQL: how a logical subscriber confirms an erasure

## The problem

A subscriber holds personal rows, so it is a store and must confirm each erasure. But it lags. When a fence arrives, writes that the
publisher accepted earlier may still be on their way. A count of zero then proves nothing, and a sweep can delete a row that a waiting
update gives to someone else.

Up to 0.3.0 a subscriber judged and swept for itself. It dropped waiting inserts as stale, and guessed from keepalives when it had
caught up. That took about 600 lines, added up to 90 s on an idle publisher, depended on both servers' clocks, and left three known
issues ([conn6-2](bugs/conn6-2-lagging-subscriber.md), and two of [pg8-4](bugs/pg8-4-first-copy-lacks-owners.md)).

## The decision

With [stamps](postgres-stamps.md), a row arrives with its owners, so the subscriber decides nothing. It stores what comes, hides by its
own fences, and never sweeps a subscribed table. What remains is to know when the publisher has finished.

The publisher's agent inserts a marker into `cenotaph.swept` after a sweep. A sweep begins only when every write from before the fence
has ended, and a subscription applies transactions in the order of their commits. So the marker follows all of those writes and the
sweep's own. The subscriber confirms when the marker has come and its own count is zero.

## The options

None of the rejected ones was built. Each fails by the argument given.

| Option | Outcome |
|---|---|
| Keepalives, as in 0.3.0 | They say how far the log has been sent, and not whether a writer from before the fence is still open. |
| `pg_logical_emit_message` | The built-in apply worker ignores messages. |
| One row with the publisher's position in the fence log | A recovery of the authority gives fences other positions in different databases. One stuck erasure would also hold back all later ones. |
| Wait for the marker, and then sweep as usual | It needs no change to the sweep. But clearing a shared row makes the subscriber's copy differ from the publisher's. With no primary key, the next update then misses it. A mutant keeps that case. |
| **A marker for each erasure, and no sweep** | Chosen. It costs one small row for each erasure in every PostgreSQL store, whether or not it has a subscriber. A subscriber that comes later needs the old markers too. |

## Details that matter

- A marker holds a hash of the subject, so the replication role cannot list the erased. It can test a guess, as anyone can with
  `cenotaph.generation`.
- A trigger files an arriving marker under its subscription, and does not store it in `cenotaph.swept`. With two publishers, one's
  marker would otherwise pass for the other's. In a chain, a marker would pass through before the middle database had swept its own
  tables. Neither of those two arrangements has a test.
- A subscriber's own table that joins a subscribed one is a fault. A move arrives as changed rows of the publisher's tables, and cannot
  be told from the publisher's sweep of a shared row. Following it could skip an anonymizing, and ignoring it would leave rows behind.

## What got worse

- The publisher must be an attached store. A replica of an unfenced database is no longer supported.
- A subscriber that lags fails reads of an erased subject's shared rows with `40001` until the publisher's clearing arrives.
- A row that an app writes straight into a subscribed table is never swept. Its erasure stays partial until someone deletes it.

## Tests

`SubscriberTest` has the cases of both known issues, and nine kinds of write that wait over an erasure. `RandomSubscriberTest` runs
generated histories with a late first copy and pauses. `PostgresSubscriberTest` runs two stores in one cluster.
