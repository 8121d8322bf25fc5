# PostgreSQL: read replicas that serve

## The problem

A tester attached a database that had a read replica, and every read of a personal table on the replica failed. Nothing had warned of
that. The lease is an unlogged sequence, so that no copy of the database inherits it, and a replica is such a copy.

A replica cannot simply share the primary's lease. It gets each fence later, so it would show an acknowledged erasure's rows for as long
as it lags.

## The options

Only the last was built. The others were rejected by argument.

| Option | Why not, or why |
|---|---|
| Commit fences with `synchronous_commit = remote_apply` | It needs the team's `synchronous_standby_names`, and a dead replica stops every erasure. |
| One logged lease for all replicas, and wait by `pg_stat_replication` | A cascading replica, or a recovery to a point in time, gets the lease and is not waited for. It also compares two machines' clocks, and needs `pg_monitor`. |
| The replica asks the primary for each statement | Every read becomes a call to the server that the replica was meant to spare. |
| **A lease for each listed replica, made from its own epoch and clock** | No other server can use it, and no two clocks are compared. |

The epoch already existed: it is a hash of the server's start time. The agent connects to the replica, reads its epoch and clock, and
writes their sum plus the lease's length into a logged sequence on the primary. `setval` is logged exactly, and ignores snapshots.

## What shaped it

- **The replica's lease is two fifths of the primary's.** The thread that waits for a replica is the one that renews the primary's lease.
  With equal leases, one frozen replica would close the primary.
- **A replica that misses a wait gets no lease until it has caught up.** Otherwise one that lags steadily would delay every erasure.
- **The wait is for a ticket, and not for the fence's position.** The agent also publishes the fence and stops sparing reads of shared rows,
  in later transactions. One ticket after them covers all three.
- **A new agent waits out its predecessor's leases.** The authority lets an agent on the same database report at once, and the new agent
  may not even list the same replicas. So the end of the last lease is kept on the primary.
- **`pg_current_snapshot()` is not used on a replica.** As we understand it, a snapshot in recovery keeps its running transactions in a
  list that this function leaves out. A replica compares the state row that its snapshot shows with a logged sequence.

## Tests and gaps

`StandbysTest` has a listed and an unlisted replica, an older snapshot, a paused replay, a change of agent, a restart and a promotion. The
Django example reads from a replica on a real cluster.

A one-off run of 100 s on a real cluster erased about 200 subjects while three readers checked a replica after each acknowledgement. It
paused the replay, crashed the replica, delayed it by 700 ms and killed each agent. The primary never answered `CE002`, and a paused replica
delayed one acknowledgement by 2.4 s.

**That run found erased rows on the replica**, for half a second after its crash. The replica had written nothing out since the attach, so it
replayed from before it, and served the tables with no fence. No lease can help where none of our code exists yet. `doctor` and `attach` now
warn until the replica's minimum recovery point has passed the newest table's attach. With the two checkpoints first, a run with three crashes
had no wrong answer in 13,263 reads.

A warning left the wrong answer to the operator, and its position was one inside the attach's transaction, before the commit. The agent now runs the
checkpoints itself, compares with a position after the commit, and confirms nothing until each replica has passed it. It notes that in the database, so
a replica that is down later holds up nothing. Making `attach` wait was rejected, because the agent attaches declared tables with nobody watching.

That still left a window between an erasure's acknowledgement and the checkpoints. Without `pg_checkpoint` it lasted about ten minutes, and it never closed for
an unlisted replica. The checkpoints are now gone. A replica moves its minimum recovery point when it replays a commit that deletes a file, so each
transaction that fences a table also creates and drops a sequence. That needs no right and no connection to the replica. The agent only waits until each listed replica has
replayed the attach. `StandbysTest` crashes a replica and holds it at its first consistent point with `recovery_min_apply_delay`.

A replica's cost is not measured.
