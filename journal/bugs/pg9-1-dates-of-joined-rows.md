# An erasure anonymized the wrong rows under a shared key

This covers pg9-1, 4, 5, 6 and 11.

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

Alice and Bob had a joint account, and Alice was erased.

- pg9-1: the sweep's update fired an audit trigger, whose copy of Alice's memo stayed in a complete erasure.
- pg9-4: Bob's new rows lost their memos when they were loaded into a table that then became a partition.
- pg9-5: a kept row was never anonymized once the app had moved it to another partition or account.
- pg9-6: a data-only restore of one table brought her memo back.
- pg9-11: an old row of Bob's was anonymized after he had joined it, or its parent, to the key that they had shared.

## Cause

A row is anonymized if its stamp is older than the record that its key was shared. Every insert got a new stamp, even a restore, a sweep's copy or the second half of a move.
A row that met no trigger got the stamp of the first attach. A row with two joins kept its stamp when it gained one, and each later sweep recorded the keys that a kept row led to by then.

## Fix

- `StampJudge` keeps the stamp through a move, and in an insert by a role that bypasses row-level security. Such an insert is refused if the row should have been anonymized.
- The column's default is the present position.
- A kept row cannot leave its shared key, and any other is anonymized as it leaves. A row that gains a join is dated anew, unless an erased subject has a claim by another.
- What a sweep's trigger inserts under a key that the subject shared is dropped.
- Keys that are shared through a chain of joins are no longer recorded once the erasure has been swept.

## Test

`StampsTest`. All but its last test failed before the fix. The tester's five scripts pass unchanged, with both second cases.

## Cost

Each write of a stamped row makes one or two more calls, which was not measured. A co-owner gets `CE001` for moving a kept row to another key.
A sweep's trigger cannot add a row for the co-owner under a shared key of an anonymized table. A dump of a stamped table names `cenotaph.stamp()`, so it loads only where that function is.
A role that bypasses row-level security and clones an old row with its stamp is taken to be restoring it.

## What failed

Trusting any insert's stamp was rejected on paper. An app with a generated model would send 0, and its new rows would count as erased.

## Still open

A parent that moves under the key has no date of its own. Its rows are still anonymized if it moves before the first sweep, or while the erased subject's row is kept and a repair has all erasures swept again.
`StampsTest.evenBeforeTheFirstSweep` is expected to fail. A fix needs stamps on every table of the chain, and there was no time to try it.
