# Sorted and held cursors give erased rows

## Found by

An independent tester of PostgreSQL.

## How it shows

A cursor with `ORDER BY` or `WITH HOLD` gives a subject's row after their erasure is complete. This was the known limit L12.

## Cause

The policy runs before the server copies the rows, and a `FETCH` from that copy runs no policy, trigger or event trigger.

## What was considered

It is open, and `CursorsTest` has its marked case. No fix was built.

- Waiting for older cursors: no session can see another's cursors, and a held one keeps no lock or snapshot.
- Refusing held cursors: the policy can see those, but Django's `iterator()` opens one outside any transaction. It cannot see a sort, except by patterns in the query's text.
- Having the policy take a session's lock, and ending those sessions at an erasure: nothing would free the lock at `CLOSE`, so each erasure would end the connections of a whole pool.
