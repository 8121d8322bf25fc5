# A copy that held almost nothing said that it was ready

## Found by

An independent tester of the stores' copies.

## How it showed

A blob store's replaced follower was ready, and counted 37 of a subject's 145 rows.

## Cause

The data opened within 10,000 records of the primary, however large those were.

## Fix

It opens once it has all that the primary had committed at most 2 s before.

## Test

`LogApplierTest.dataOpensOnlyOnceItHasWhatThePrimaryHadLately`. The tester's script passes.

## Cost

`start --wait` takes as long as the catch-up.
