# The upgrade left a newly loaded partition without stamps

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

A partition was attached between `attach --prepare` and `attach`. The fence was replaced, and an erased subject's kept row showed.

## Cause

The first pass was recorded for the whole table, and `ATTACH PARTITION` fires no trigger.

## Fix

It is recorded for each partition and each time that one is attached. A new one is stamped, and so are the tables that join its table. The
last step refuses if another has come since.

## Cost

A table that joins one with a new partition is read again.

## Test

`UpgradeTest.aPartitionThatIsLoadedAfterTheSlowPartIsStampedToo`.
