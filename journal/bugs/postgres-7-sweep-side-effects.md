# The team's triggers, rules and keys did harm during a sweep, or blocked it

## Found by

An independent tester of the PostgreSQL connector. This covers postgres-6, 7, 13, 20, 21 and 22.

## How it showed

- postgres-6: a totals trigger zeroed a kept invoice.
- postgres-7: a rule, or a key's `ON UPDATE` action, changed live subjects' rows.
- postgres-13: a history trigger copied the erased row under a null subject.
- postgres-20, 21, 22: a deferred trigger, a trigger on the subject's own anonymized row, or a table named like one of Cenotaph's failed every try.

## Cause

The guard watched only triggers, guarded kept rows only against deletes, and did not know the rows that the sweep had anonymized. Ownerless inserts
were let in. Deferred triggers ran under the agent's search path, and the others with Cenotaph's schema on theirs.

## Fix

The guard is also added for rules and for keys to columns that a sweep sets to null, and a batch rolls back unless it was in place. It skips updates
of kept rows and allows those of the subject's anonymized rows. Ownerless inserts are dropped. A batch runs its deferred triggers before its checks,
without Cenotaph's schema on the path.

## Test

`SweepTriggersTest`.

## Cost

With a rule on any personal table, the guard runs for each row that a sweep changes.

## What failed

Nothing that was recorded.
