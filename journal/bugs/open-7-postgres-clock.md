# Partly open: stepping PostgreSQL's clock back revived its lease

## Found by

A review of the limits that the manual and the journal admitted.

## How it showed

A lease that had ended ran again once the clock was put back. A test asserted that as the lease's price.

## Cause

The lease was judged by the time of day alone.

## Fix

A sequence holds a time that the clock has passed. The database is closed while the clock is before it. The agent's heartbeat, or any
transaction that may write, then ends the lease for good. Tying the lease to the agent's connection was rejected, since a takeover would
then close the database.

## Cost

One more sequence is read for each check of the lease. That was not measured.

## A lease that ends with no agent

That left a dead agent's last lease, which ran again whenever the clock came back to it. We had written that SQL has no monotonic clock, but `EXPLAIN ANALYZE` measures by one.
So the agent now starts a procedure that times each lease in that way, and destroys it at its end. The server goes on with it after the agent has died.

It costs one more connection, which wakes ten times a second, and stays for up to a lease after its agent has stopped.

## What is still open

The procedure sleeps by the time of day. So a step back during the last lease keeps it asleep until the clock has caught up, and the lease can run for about 0.2 s just before it wakes. That is by
reasoning: the tests move the recorded times, and no real clock was stepped. A procedure that is killed after its agent has died times nothing.

A standby can record nothing, so it still trusts its clock. A timer there that holds an advisory lock was designed and not built. Each of its sleeps would hold a snapshot, which can stall the
standby's replay or have the timer cancelled, and either would close the standby in ordinary use.

## Test

`LeaseClockTest`, whose last test is expected to fail.

## What failed

The first version read the time before the sequence. A tester found that a backend which paused between the two took that for a step back. It now reads the time last.
