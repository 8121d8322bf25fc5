# The agent could deadlock with a TRUNCATE of Cenotaph's tables

## Found by

A review of an earlier change to `RestoreTest`.

## How it showed

A restore of only the data truncates several of Cenotaph's tables in one statement. The agent held one and waited for another, and the server
cancelled one of the two.

## Cause

The agent waited 2 s for a lock while it held others, which is longer than the server's default `deadlock_timeout`.

## Fix

A sweep, a count and an export first lock all of Cenotaph's tables and the personal ones without waiting. If one is taken they let go of all, and try
again for 2 s. The short transactions that run all the time give up after 500 ms. A claim and a repair still wait 2 s.

## Test

`RestoreTest.workThatMeetsATruncateHoldsNoTableWhileItWaits` and `theAgentGivesWayToATruncateOfItsTablesBeforeTheDeadlockCheck`.

## Cost

One more statement in each such transaction, and an exclusive lock on any personal table delays them all. A lock on Cenotaph's tables for over 500 ms ends the agent's incarnation.

## What failed

A shorter wait would not do for long transactions: the other statement's deadlock check can fall inside it.
