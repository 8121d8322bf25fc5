# A dumped partition could not be restored after an erasure

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

`pg_restore` failed with `CE001`, and no live customer's row came back.

## Cause

A dump attaches a partition before it loads it, so its rows were judged as late writes.

## Fix

If an exempt role attaches a partition with a dump's settings, that session's rows in it are taken in. They get the checks of `ATTACH
PARTITION`, and every erasure is verified again.

## Cost

One more test of a setting, for inserts that take the judge's long way.

## Test

`DetachedPartitionsTest.oneThatWasDumpedComesBackWithItsErasedRowsHidden`.
