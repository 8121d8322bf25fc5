# ops9-8: the way back from an upgrade left PostgreSQL closed

## Found by

An independent tester of the operator's tools.

## How it showed

After every node's folders were put back, the old agent refused the database's format 3, and apps got `CE002`.

## Cause

The runbook left the database out of both the backup and the way back.

## Fix

The runbook names it. The old release is right to refuse a newer format, so no code changed.

## Test

None in the project, since its tests do not run an old release's agent.

## Cost

Going back undoes the database's writes since the upgrade, as it does every other store's.

## What failed

Nothing.
