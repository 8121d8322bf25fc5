# A local fence misses a guard

An independent tester broke the first promise in two ways. Both are fixed.

## guard-1: a read from an old snapshot

Java's `Service.read(Connection, ...)`, which Spring's `Fence.read` calls, took the guard from the caller's snapshot. A transaction that began before an erasure still read the subject's rows after it was complete.

Now a read goes by the guard only where it is sure to see the latest commit: in autocommit mode, or on PostgreSQL at `READ COMMITTED`. Any other asks the gate. MySQL's drivers give only the session's isolation level, so every transaction there asks. Python and TypeScript always read in a new transaction.

That made such reads fail in an outage. A second connection would deadlock a pool whose connections are all in such reads. A locking read holds up sweeps, so it is now the way only when no hub answers within a second. It makes a missing guard as a write does, since two transactions that lock its gap and then write would deadlock. Only a read-only one locks the gap. `aReadInATransactionNeedsNoHubAndSeesPastItsSnapshot` runs on each server and level.

`GuardRacesTest.aSnapshotFromBeforeTheSweepShowsNothing` failed at `REPEATABLE READ` on all three servers, and at `SERIALIZABLE` on PostgreSQL.

## guard-2: a crash undoes an acknowledged guard

With `synchronous_commit = off`, a sweep was answered before its commit was on disk. When one backend crashes, PostgreSQL recovers with the same start time, so the process kept its trust in a database that had lost the guard.

In all three libraries, a sweep now raises `off` to `local` for its own transaction, and leaves stronger settings alone. `on` would wait for a standby, which is needless since a failover ends the trust. MySQL cannot change this for one transaction, but loses commits only when the server restarts, which ends the trust too.

Each library's test "a sweep waits for the disk" failed without the fix. They check the setting inside a sweep, and do not crash the server.
