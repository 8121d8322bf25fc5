# A snapshot from before a table was fenced got CE002 with no audit event

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

A `REPEATABLE READ` transaction began before `attach` or `ATTACH PARTITION`, and inserted afterwards. It was told that the table is
not fenced.

## Cause

[The earlier fix](known-11-old-snapshot-refused-off-the-record.md) asked only whether the snapshot sees the table. This one saw the
table, and not its trigger.

## Fix

A snapshot whose row for the table has been replaced gets `40001` too. The retry is judged and audited.

## Test

`FormerHoldersTest.aSnapshotFromBeforeATableWasFencedIsToldToRetry`.

## Cost

None.

## What failed

Nothing.
