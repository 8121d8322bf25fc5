# PostgreSQL 16 stopped a subscriber, and pg_upgrade closed the database

## Found by

An independent tester of the connectors. Only a headline and a script's name survived. Both were shown again on real processes, with PostgreSQL 16.14.

## How it showed

- A subscription failed for ever with "cannot replicate into relation with row-level security enabled", and `doctor` said that the fence was whole.
- After `pg_upgrade` from 15, the agent failed with "permission denied to alter role", and the database stayed closed.

## Cause

From version 16 a subscriber applies rows as the table's owner, and `CREATEROLE` reaches only roles that the caller administers. The agent altered the
link's role at every start.

## Fix

`attach` refuses, and `doctor` names, a subscription that row-level security would stop, with the setting that mends it. The agent cannot change it.
The agent goes on with the link's role as it is, if it has that role's password.

## Test

`AroundTheFenceTest.aSubscriptionThatTheFenceWouldStopIsNamed` and `theDatabaseOpensThoughTheAgentMayNoLongerAlterTheLinksRole`, which make the same
conditions on version 15.

## Cost

After such an upgrade, `detach` needs `ADMIN OPTION` on the link's role.

## What failed

Nothing that was recorded.
