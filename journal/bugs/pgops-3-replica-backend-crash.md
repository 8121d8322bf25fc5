# A replica showed erased rows after one of its backends was killed

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

An acknowledged erasure's row showed again for a moment on a listed replica.

## Cause

A lease was tied to the postmaster's start, which such a crash leaves as it is. The replica replayed leases from before the fence, and they
were still running.

## Fix

A standby's lease also has a hash of the reset time in `pg_stat_recovery_prefetch`, which the server sets whenever it sets up its shared
memory. The startup process's own start time was not used, since only privileged roles may read it.

## Cost

One more function call for each statement on a standby. Resetting those statistics closes it until its next lease.

## Test

`StandbysTest.noLeaseOutlivesTheCrashOfOneOfItsBackends`.
