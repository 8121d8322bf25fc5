# brk16-1: a co-owner's new row was wiped for its primary key

## Found by

An independent tester who tried to break the last fixes.

## How it showed

After Alice's erasure, one kept row of a joint account fell due and was anonymized while another was still kept. Bob deleted it, and saved his own under the same key. A sweep cleared his.

## Cause

The fix of brk14-2 notes kept rows by their primary keys, and dropped the notes only once nothing of the subject was left.

## Fix

A row's notes go when it is anonymized.

## Test

`StampsTest.aNewRowMayTakeAnAnonymizedOnesKeyWhileAnotherIsKept`, which failed before.

## Cost

One more statement for each batch that a sweep anonymizes in such a table.

## What failed

Nothing.

## What was left open in 0.3.0

A row that is deleted while it is kept leaves its note, so a new one with its primary key and its shared key is cleared in its place (`StampsTest.orAKeptOnesKey`, expected to fail).
Dropping the note at a delete would bring brk14-2 back, since a copy is a delete and an insert too. Noting a hash of the row's values as well could tell most apart, and was not built.

## Ended in 0.4.0

What a row owes an erasure is on that row, and is deleted with it. The sections above describe the connector before [owners were stored on
the row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `OwedRowsTest.orAKeptOnesKey`.
