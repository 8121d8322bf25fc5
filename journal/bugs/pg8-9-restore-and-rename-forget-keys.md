# Keys that an agent gave back after a restore and a rename did not match

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

A backup had no recorded key of a join. Ann was then erased, and the joined column renamed. The backup was restored, migrated and attached before the agent started.
A late mail to her was stored.

## Cause

`attach` kept a join's earlier form only if the database had a key of that form at the time. The agent gave hers back later.

## Fix

Each rule lists the forms of its joins whether or not they have keys, and `attach` carries them on.

## Test

`RenamedColumnsTest.aKeyThatTheAgentRecallsAfterARestoreAndARenameStillMatches`.

## Cost

After a rename or a change of type, a joined row's key is hashed once more, even if nobody had been erased before it.

## What failed

Nothing.
