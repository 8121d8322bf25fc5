# Open: an update or delete that a closed PostgreSQL database refuses is not audited

## Found by

The project's own manual.

## How it showed

With no lease, an update gets `CE002` and leaves no event. A refusal that got `CE003` is lost if a restore comes before the agent.

## Cause

The policy raises `CE002` at the first row that the statement reads, which need not be one that it would have written. With the agent down, nothing
outside the database can take an event.

## Fix

None for these. Refusals at the connection limit and by upserts are now audited: see postgres-25.

## Test

`OpenBugsTest.anUpdateOfAClosedDatabaseIsAudited`, which is expected to fail.

## Cost

None.

## What failed

No fix was built. Auditing in the policy would name subjects whose rows were only scanned. Letting the scan run on to the trigger would show rows to
the statement's conditions while the database is closed.
