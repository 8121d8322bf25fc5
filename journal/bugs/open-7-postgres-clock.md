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

## What is still open

SQL has no monotonic clock. If the agent is dead and only read-only transactions come until the clock has caught up, the lease runs again. A
standby can record nothing, so it still trusts its clock.

## Test

`LeaseClockTest`, whose last test is expected to fail.

## What failed

The first version read the time before the sequence. A tester found that a backend which paused between the two took that for a step back. It now reads the time last.
