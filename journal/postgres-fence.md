# The fence inside PostgreSQL

All figures are from PostgreSQL 15 on 12 cores of a shared machine, at load averages of 30 to 250.

## What the usual trigger gets wrong

The usual fence is a row trigger that takes a shared advisory lock and reads a tombstone table.

- Under `REPEATABLE READ` it reads an old snapshot, and misses the tombstone.
- Installing the fence waits for the lock. One idle transaction would then hold up the lease, and close the store for all.
- Its audit row is rolled back with the write, unless it drops the row silently.

## Where the check runs

Median microseconds for a transaction, with one client, no sync and 100,000 tombstones. The variants were interleaved at
random in one pgbench run. Separate runs were useless: the unfenced table alone ranged from 6,000 to 26,000 a second.

| Variant | 1 row | 100 rows |
|---|---|---|
| Unfenced | 59 | 554 |
| Row trigger | 92 | 1,098 |
| Statement trigger with a transition table | 90 | 680 |
| **Policy, and a row trigger for roles that bypass it** | 89 | 704 |
| The policy alone | 83 | 692 |
| Only its look-up | 72 | 655 |
| Only its lease and snapshot check | 78 | 576 |
| Only the skipped trigger, and a policy of `true` | 70 | 575 |

In a quieter moment the chosen design took 40 against 28 for one row. Inlining the lease check gave 39, and 694 against 705
for 100 rows. A hash index on the fences was slower: 44 and 832. No variant meets the goal of 10%; the look-up alone costs
18% of a batch. We had guessed that the policy would add about 10 µs to a statement and meet the goal. An extension in C with
the fences in shared memory is the next thing to try, but managed servers could not install it.

The statement trigger is as cheap as the policy, and lost on behaviour. It fires after foreign keys are checked, so the
commonest stale write, a payment for a customer who has been swept, would fail as a key violation with no audit event.
`RETURNING` and upserts would trip over the read policy first, too.

The split has one hole: a view owned by a superuser skips the policy for its owner and the trigger for its caller. The doctor
counts such a view as a broken fence. Row-level security also forbids `COPY FROM` to the roles that it binds, which no design
that filters reads with it can avoid.

## Old snapshots

Sequences ignore snapshots. One holds the id of the transaction that installed the newest fences, and each statement asks
whether its snapshot sees that. If not, it fetches the subjects fenced since, over `dblink`. Raising a serialization failure
instead would have failed other subjects' transactions at every erasure. A check at commit, by a deferred trigger, can be
switched off with `SET CONSTRAINTS`, and does nothing for reads.

## The drain, with no lock of our own

Every writer already holds `RowExclusiveLock` on its table before it is judged. So the agent publishes the fence at once, and
before sweeping waits for the transactions that then held that lock, as `CREATE INDEX CONCURRENTLY` does. It is the design's
shared lock, with a wait in place of the exclusive side, and costs writers nothing. In return a long write transaction delays
the completion of every erasure that begins during it, whoever it writes for.

## A lease that cannot be restored

An unlogged sequence is reset by a crash and left out of base backups, but survives a clean restart and is written to dumps.
So the stored value is the lease's end plus a 62-bit hash of the server's start time and the sequence's file. Anywhere else it
is a random number, with about one chance in 10^14 of falling within the next minute.

## Refusals

A non-transactional logical message needs `wal_level = logical` and a slot, which fills the disk when the agent dies. `dblink`
commits a row before the error is raised, and needs no restart. Its role is made by the agent, because dumps hold no roles.

## Purge

Only a rewrite clears the bytes, and it locks the table, so it is off until the team allows it, and nothing is reported as
purged meanwhile. The contract suite searches every file of the server for a marker, so the purge also covers the planner's
samples, and WAL segments that a checkpoint keeps for reuse.

## The fault run

Three clients, one at each isolation level, wrote through a crash, a killed agent, a dump restore, a base backup and a
promotion: 3,342 writes, 1,741 refusals and 32 erasures, with no violation. Refusals that a restore could have taken before
they were shipped are excused by the checker, and that is a real boundary.
