# One long PostgreSQL transaction delayed every erasure

## Found by

The project's own journal.

## How it showed

A transaction that had written only Bo's row, and stayed open, kept Ann's sweep waiting.

## Cause

A sweep waited for everyone who held a write lock on a personal table, since the server does not show whose rows they have written.

## Fix

A writer takes a shared advisory lock for each subject and join key of a row before the row is judged. If the wait for all writers passes 100 ms,
the sweep waits only for those whose locks name its subject or that subject's keys, once for each join. The erasure names the process, or the
prepared transaction's id. A statement that began before the fence, and reaches the subject later, has that row judged by the newest fences.

The server's lock table is small and fixed, so after 32 locks a writer inserts further hashes into an unlogged table. The agent cannot see those rows, but an insert of an equal
one waits for them. So it probes with its subject's hashes, takes a lock timeout for a match, and rolls back.

A writer that has also locked a whole table may be attaching anyone's rows, so every sweep waits for it.

## Test

`LongWritersTest`.

## Cost

One function call for each written row, and a lock for each new subject or key. Past 32, each costs an insert, which the agent deletes. An insert of 100 subjects took 1.67 times the server CPU of the code before this and known-11's fix, and 1.24 times with that fix alone (`examples/postgres/bench`, loaded machine). A snapshot that is older than the newest fence asks the second
connection for each row. Any role can see in `pg_locks` 20 bits of a hash of the ids that are being written.

## What failed

An earlier attempt stopped at the design, because a joined row whose parent is uncommitted has no subject to lock. Locking the key instead solved that,
and also covers a parent that changes hands.
