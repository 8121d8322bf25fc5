# PostgreSQL servers that may lack a move or a fence

## The problem

A move is known only inside the database that made it. After a failover, a reload, or on a subscriber that lags, the row shows as its
former owner's once its receiver is erased (ledgers-14 to 17). A replica that lags can lack the fence itself (ledgers-18 and 19).

## The rule

A server that may lack a move or a fence shows none of those rows.

| Option | Why not |
|---|---|
| Hold acknowledgements | A store cannot. One that does not report loses its lease, and the acknowledgement then goes out. |
| Close only the tables that move | The policy's fast path does not know its table. A seal needs a lock that may not come before the acknowledgement. |
| Close after every crash | A crash loses no synchronous commit, and an outage until an administrator comes would be for nothing. |
| **Close the database at the first erasure after a failover, a restore or a reload** | Chosen. It uses the lease, which already fails closed. |

A transaction that moves a row now commits synchronously, so that a crash cannot lose it. A subscriber waits up to 3 s for its
publisher's marker of each new fence, and otherwise ends its lease. The sweep's marker would have done, but comes after the whole
sweep, so a subscriber would have been closed most of the time at 300 erasures a minute.

A replica can write nothing, but a session on it can hold a lock. So the agent holds one there until the replica's lease ends, and no
step of the clock brings that back.

## What it costs

A database with `moves` is closed from the first erasure after a failover until someone runs `accept_lost_moves`. Any database with a
row of nobody's has partial erasures after a crash until then.

## What is left

- A copy of the files on the same timeline looks like a crash. It closes only if an agent has seen a move that it lacks, which leaves
  the moves of the last second. A database that has never had a move does not close for a lost first claim, since nearly every
  schema has rows of nobody's. Erasures stay partial in both cases (ledgers-16).
- [A replica that lacks a table's fence](bugs/ledgers-18-replica-lacks-a-new-fence.md).
- [Cursors that have copied their rows](bugs/ledgers-20-cursors-give-erased-rows.md).
