# The agent could deadlock with a TRUNCATE of Cenotaph's tables

## Found by

A review of an earlier change to `RestoreTest`.

## How it showed

A restore of only the data truncates several of Cenotaph's tables in one statement. The agent held one and waited for another, and the server
cancelled one of the two.

## Cause

The agent waited 2 s for a lock, which is longer than the server's default `deadlock_timeout`.

## Fix

The connections that work all the time give up after 500 ms, and try again. Saving progress or fences, a claim and a repair still wait 2 s.

## Test

`RestoreTest.theAgentGivesWayToATruncateOfItsTablesBeforeTheDeadlockCheck`.

## Cost

A lock on those tables for over 500 ms ends the agent's incarnation. A sweep or an export that is under way can still deadlock with such a statement,
so the older test still truncates one table at a time.

## What failed

Nothing that was recorded.
