# A promoted standby was certified purged by its predecessor's purge

## Found by

An independent tester of the connectors. Only the find's headline survived, so the case below is a reconstruction.

## How it showed

The promoted server reported the old primary's mark, though its own log had never been overwritten.

## Cause

The mark is a column, and is replicated.

## Fix

An agent's claim drops the mark if the server's timeline is not that of the last claim.

## Test

`OldBackupTest.aPurgeOutlastsARestartButNotAPromotion`.

## Cost

One more purge after each promotion, and after the upgrade on a server that has ever been promoted.

## What failed

Nothing that was recorded.
