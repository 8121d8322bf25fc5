# A service's waits

The Java library works on the app's connection, and used to wait for other things while it held that: a second connection, or a hub for 30 s. Under a backlog of stale jobs the pool emptied, other subjects waited 12 s, and refusals were told before they were saved (localfence-12 to 17 and 24).

The rule is now that the library takes no second connection while it holds one, and that a local fence waits for the hubs only briefly. After one such call has failed, its like fail at once, until the watcher hears a hub or ten seconds pass.

## Where a refusal is saved

| Option | Verdict |
|---|---|
| A connection that the library keeps for itself | It stops a pool of one, and looks like a leak to the pool. |
| After the transaction has ended, on its connection | The caller has heard "refused" by then, and a failure to save cannot take that back. |
| Roll back at once, and save on the same connection | It destroys the caller's savepoints, so a refusal in a `NESTED` step comes out as Spring's own error. |
| **A hub first, for one second, and the rollback only without one** | Chosen. Savepoints suffer only in an outage, and then the caller tries again. |

Python and TypeScript own their transactions, and save after the rollback as before.

## The epoch's lock in MySQL

A plain read would take the transaction's snapshot too early, so a local write reads the epoch under a shared lock. A change of mode queues for that lock, and every write behind it.

Reading it only in the last step would end that, but the app's code would then run for a subject that the gate refuses, and could act on what it reads. `NOWAIT` in the hub would starve among overlapping writes. So the lock stays, and its holders go: a write that the gate has passed does not take it, and the answer to `/vouch` sends every process to the gate within a second of the order.
