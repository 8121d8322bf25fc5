# Partly open: a replica or a restore from before the attach showed every row

## Found by

A review of the limits that the manual and the journal admitted.

## How it showed

A standby that crashed soon after an attach served with no fence. A database that was restored from before its attach stayed open.

## Cause

A standby replays from its last checkpoint, and a database with no fence has no lease.

## Fix

Each transaction that fences a table also deletes a file, and a standby never goes back past that. See [standbys](../postgres-standbys.md).
`LostFence` has the agent close the tables of a database that has lost its fence. A `detach` leaves a setting on the agent's role, so that a
forgotten agent does not close a database that was detached on purpose.

## Cost

Such a restore needs an `attach` before apps work again. It must be loaded by a role that bypasses row-level security.

## What is still open

The restored database has none of the fence's code, so it is open until an agent reaches it. No fix is possible for that restore. The backup
has the same bytes as that of a database which was never attached, and it may be restored on any server. Nothing of Cenotaph takes part in the
restore or in the read.

A cursor `WITH HOLD` has copied its rows at its
commit. No policy runs when they are fetched, and no other session can see that it exists. The same goes for any cursor whose plan
has sorted or hashed its rows. Such a cursor is a read that began before the acknowledgement, like a result in a client's buffer.

Two ways round that were weighed. The policy could refuse to run for a cursor, but Django's `iterator()` uses one `WITH HOLD`. Or it could take
a session's lock by which the agent finds and ends that session. Nothing runs at `CLOSE` to release it, so every erasure would end every
session that had ever had a cursor. Both break other subjects' work.

A cursor without `WITH HOLD` has an open transaction, which shows in `pg_locks`. That does not help either:

| Way | Why it cannot spare ordinary use |
|---|---|
| Wait for the transaction | No other session can tell one with a cursor from any other that has read the table, `pg_dump` included. The authority acknowledges once the lease has ended, so waiting would close the database and not hold the acknowledgement. |
| End the transaction | A report or batch job that walks a table has every subject's rows in its cursor. At 300 erasures a minute, none would last a second. |
| Have the policy look at the newest fences for each row | It does not run again for rows that the plan has sorted or hashed. For the rest, each row after an erasure would need a second connection, since the cursor's snapshot lacks the fence. |

Once the server has sorted a cursor's rows, it can only give them all or fail. Failing it breaks other subjects' work at every erasure. So a
cursor counts as one read, which began when it was declared. The table is an argument, and none of its ways was built.

## Test

`StandbysTest.noCrashTakesOneBackToBeforeAnAttachThoughItIsNotListed` and
`GoingBackTest.oneFromBeforeItsAttachIsClosedUntilItIsAttachedOrDetached`. Two tests of `BeyondTheFenceTest` are expected to fail.
