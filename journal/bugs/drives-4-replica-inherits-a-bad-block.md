# An empty replica took its primary's bad block, and kept it

## Found by

An independent tester of the built-in stores' storage.

## How it showed

A replica started empty while its primary's newest backup had a bad block. It answered 500 for that row and could not purge, even after the primary had mended.

## Cause

An empty replica did not check the backup that it fetched, and no replica mended.

## Fix

A replica checks every backup, unless it is empty and its primary has one copy. After a damaged one it says so, and the primary takes a new backup, which reads all its rows. A replica with damaged rows fetches sound ones, at most every 30 s.

## Cost

An empty replica reads its backup once before it serves.

## Test

`ReplicaMendingTest.itFetchesSoundRowsOnceAReadHasMetABadBlock`.
