# An older snapshot could destroy kept rows that it could not see

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

A `REPEATABLE READ` job from before the erasure copied and truncated a ledger. Ann's kept row was gone.

## Cause

The policy hid rows by the newest fences, and the guards went by the snapshot's.

## Fix

If the snapshot lacks a fence, `TRUNCATE` and `DROP` of a table that can keep rows get `40001`. So does a cascade that reaches a
row which the newest fences hide.

## Cost

With frequent erasures, such statements in effect need `READ COMMITTED`.

## Test

`HiddenValuesTest.anOlderSnapshotDestroysNoKeptRow`
