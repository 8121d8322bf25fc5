# A purge misjudged whether Redis has a snapshot

## Found by

An independent tester of the Redis connector, agents and leases.

## How it showed

After `CONFIG RESETSTAT` a purge left the erased value in `dump.rdb`, and was certified. On a promoted replica that had never had a file, it wrote one.

## Cause

It went by the count of saves, which can be reset, and the count of loaded keys, which includes a load from a socket.

## Fix

It also goes by the time of the last save. A former replica that may load without a file looks the same whether it has one or not, and either
guess breaks a promise. The purge then fails, and asks for the new setting `snapshot`.

That time has whole seconds, so a save in the first two seconds looks like none. A reset leaves one trace, its own entry in `INFO commandstats`,
and the purge then asks too.

## Test

`PurgeTest.aSnapshotIsRewrittenThoughTheServersCountersWereReset` and `aPurgeAsksWhetherAServerThatLoadedWithoutAFileHasOne`.
`oneThatWasSavedAsTheServerStartedIsNotPassedOver` replaces a marked test that used made-up figures, and runs a real server. `soAPurgeAsksAfterAResetWithNoKnownSave` needs no timing.

## Cost

Such a server is not purged until `snapshot` is set. That includes a server that keeps no files and whose counters someone reset.

## What failed

I compared `INFO everything` on a promoted replica and its primary, and found nothing that says where a load came from. `rdb_last_bgsave_time_sec` is also set by a sync without a file.
