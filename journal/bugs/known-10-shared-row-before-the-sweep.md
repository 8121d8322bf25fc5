# A shared PostgreSQL row showed its erased owner until the sweep (open in part)

## Found by

The project's own manual.

## How it showed

After Ann's erasure was acknowledged, Bo still read her id, and the columns to be anonymized, in a row that they shared. A paused or faulty store does
not sweep, so that could last.

## Cause

Row-level security shows or hides a whole row.

## Fix

After it installs a fence, the agent takes the subject out of the rows that have a live owner too, on a thread that no pause stops. The store reports the
fence when that is done, or after half a second. The rows count towards the sweep that follows. Locked rows, and those of open writers, are tried again.

Still open: the row shows while it is locked, to a snapshot from before, past that half second, and during a fault. A cut link may be all that leads to
a table that is not yet attached, so cutting during a fault could let an erasure complete without that table's rows.

## Test

`UnsharingTest`, and `MirrorTest.anEngineConcealsWhatAFenceCannotBeforeThatFenceIsReported`. `OpenBugsTest.aSharedRowDoesNotShowItsErasedOwnerDuringAFault` is expected to fail.

## Cost

Where rows can be shared, an acknowledgement waits for a survey, the open writers and one query, and for a sweep's two transactions if the subject has
such rows. `store pause` and `store limit` do not stop that work.

## What failed

Hiding the row takes it from its live owner. Masking needs a view in place of each table, which upserts and foreign keys cannot use. Neither was built.
