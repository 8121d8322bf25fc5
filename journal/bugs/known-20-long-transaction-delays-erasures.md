# Open: one long PostgreSQL transaction delays every erasure

## Found by

The project's own journal.

## How it showed

A transaction that has written only Bo's row, and stays open, keeps Ann's sweep waiting. Her rows are hidden meanwhile, and the erasure names the
process.

## Cause

A sweep waits for everyone who holds a write lock on a personal table, since the server does not show whose rows they have written.

## Fix

None yet.

## Test

`OpenBugsTest.anOpenTransactionDelaysNobodyElsesErasure`, which is expected to fail.

## Cost

None.

## What failed

No fix was built. Writers could take an advisory lock for a bucket of subjects. But a statement that began before the fence may reach the subject
later, and the agent's role cannot see whether another role's session is idle. A joined row whose parent is uncommitted has no subject to lock yet.
