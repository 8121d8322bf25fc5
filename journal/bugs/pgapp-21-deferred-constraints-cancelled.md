# A new stamp cancelled deferred foreign keys and unique constraints

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

A transaction inserted a row whose stamp then changed. It committed dangling keys and a duplicate.

## Cause

Stamps change with `session_replication_role = replica`, to spare the team's triggers. The server's checks are triggers too. It
dropped the check of the old version, and queued none for the new.

## Fix

The server decides on triggers in the order of their names. Six triggers that never run stand on either side of its three kinds.
Their conditions bring the app's role back in between, for rows that the transaction has written.

## Cost

Six more triggers on each joined table. An app's update skips them by their column list. Each change of role drops the session's
cached plans. Rows that 0.4.0 let in are not looked for.

## What else was considered

A query of our own at the commit cannot see another open transaction's duplicate. Checking at once would refuse what a deferred
constraint allows. Letting the team's triggers run would add rows to their histories.

## Test

`OrdinaryAppsTest.aNewStampCancelsNoDeferredConstraint`
