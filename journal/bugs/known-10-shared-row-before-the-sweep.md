# Open: a shared PostgreSQL row shows its erased owner until the sweep

## Found by

The project's own manual.

## How it showed

After Ann's erasure is acknowledged, Bo still reads her id, and the columns to be anonymized, in a row that they share. A paused or faulty store does
not sweep, so that can last.

## Cause

Row-level security shows or hides a whole row.

## Fix

None yet.

## Test

`OpenBugsTest.aSharedRowDoesNotShowItsErasedOwnerBeforeTheSweep`, which is expected to fail.

## Cost

None.

## What failed

No fix was built. Hiding the row takes it from its live owner. Clearing it before the acknowledgement lets that owner's row lock delay
acknowledgements, changes rows that must be kept, and does not reach older snapshots. Masking needs a view in place of each table, which upserts and
foreign keys cannot use.
