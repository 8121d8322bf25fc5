# The sequence of the subjects' own ids was never advanced

## Found by

An independent tester of PostgreSQL failovers.

## How it showed

After a promotion a newcomer got Ann's id, and Ann's waiting request erased that newcomer.

## Cause

`KnownKeys` followed only the keys of joins.

## Fix

It follows the sequence of every subject column too.

## Cost

See [wal-1](wal-1-short-loss-gives-keys-out-again.md).

## Test

That of wal-1
