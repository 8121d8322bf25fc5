# Open: no alert says why a deposed primary stays closed

## Found by

An independent tester of the fixes to PostgreSQL, before their release.

## How it showed

A base backup from before a failover was started at a new address. The alerts said only that the agent's node was down.

## Cause

Only the incarnation in charge can report a fault. An agent that refuses its database must not become that, since it would depose one that serves the right server.

## Fix

None was built. The agent's log gives the reason and the way on. An alert needs a report that takes no incarnation, such as a field in the call by which each process learns the feature level.

## Cost

None yet.

## Test

`PostgresFailoverTest` expects its check of the alerts to fail.
