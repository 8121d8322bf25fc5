# A reopened subject's rows were taken for old ones, and old ones for new

## Found by

An independent tester of the PostgreSQL connector. This covers postgres-2, 3, 5, 17 and 26.

## How it showed

- postgres-2: a new primary key made her new rows old, and they were deleted.
- postgres-3: a co-owner's erasure deleted her undated row.
- postgres-5: her insert waited for a delete of the same key, and was then swept.
- postgres-17: an archived partition brought her erased rows back as new.
- postgres-26: `carry` did not cover a trigger that was added after attach.

## Cause

In that order: attach replaced the identity under which generations were filed; a sweep took an undated claim for dead; the judge did not file a
generation if the key seemed taken; a table that had the policy was taken to have been judged; and the insert trigger was left off if attach saw no
triggers.

## Fix

Attach keeps the identity, or else marks the rows undated. Whatever removes rows counts an undated claim as live. The judge locks the row that has the
key. `cenotaph.judged` lists members by oid. The insert trigger runs for every nested write.

## Test

`UndatedRowsTest.aNewPrimaryKeyLosesNoFiledGeneration`, `aCoOwnersErasureLeavesThem` and `aPartitionThatComesBackWithItsPoliciesHidesThem`;
`ReopeningTest.anInsertThatWaitsForADeleteOfItsKeyKeepsItsGeneration` and `aCarriedGenerationCoversATriggerThatIsAddedLater`.

## Cost

None known.

## What failed

Nothing that was recorded.
