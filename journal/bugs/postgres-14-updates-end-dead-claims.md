# An update could take an erased owner off a row before the sweep

## Found by

An independent tester of the PostgreSQL connector. This covers postgres-12, 14, 18 and 23.

## How it showed

- postgres-14: a foreign key's `SET NULL` cleared the subject of hidden rows, which then showed under a complete erasure.
- postgres-18: a co-owner cleared the erased owner's column, and the row was never anonymized.
- postgres-12: a co-owner stated the reopened owner's generation, and a kept row became hers again.
- postgres-23: a co-owner's delete of his account, or his move of a kept row to another partition, was refused as erased.

## Cause

The judge looked only at the links of the new row. It excused an unchanged dead link only in a plain update by an owner who stayed.

## Fix

`WriteJudge` first looks at the old row. Only a sweep ends a dead claim. A live co-owner who changes that link does the sweep's work in the same
update, the old generation stays, and any other such update is refused. An allowed update leaves a note for the insert that a move between partitions
makes.

## Test

`DeadClaimsTest`.

## Cost

A delete whose cascade would free hidden rows fails with `CE001` until they are swept.

## What failed

Nothing that was recorded.
