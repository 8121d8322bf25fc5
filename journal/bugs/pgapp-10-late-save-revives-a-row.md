# A late save revived a swept row whose link was null

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

`ON DELETE SET NULL` had nulled an order's link. After the erasure, a worker's `save()` inserted it again, as nobody's.

## Cause

Nothing asked what the transaction had declared, and nothing else tied the row to Ann.

## Fix

A writer that carries is refused by [pgapp-3](pgapp-3-dead-generation-writes.md). For one that does not, the sweep
[records](open-25-late-writes-name-nobody.md) the primary key of each row that only its stamp tied to its owner.

## Cost

Once a table has had such a row, each insert of a row with no link looks up its key. A table with no primary key has only the
first guard.

## Test

`SweptKeysTest.norARowWhoseLinkWasNull`, and that of pgapp-3
