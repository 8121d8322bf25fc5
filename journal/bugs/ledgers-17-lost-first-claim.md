# A lost first claim let the erasure complete

## Found by

An independent tester of PostgreSQL.

## How it showed

A failover lost the first claim of a row of nobody's. Its claimant's erasure completed, and the row showed.

## Cause

Moves were doubted only with `moves`, or with one on record.

## Fix

They are also doubted if the database has a row of nobody's.

## Cost

See [the rule for servers that lag](../postgres-servers-that-lag.md).

## Test

`LostMovesTest.orOnceARowCouldBe`
