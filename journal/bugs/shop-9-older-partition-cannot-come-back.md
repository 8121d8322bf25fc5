# A partition that was archived under 0.4.0 could not come back

## Found by

An independent tester who ran a Django app on PostgreSQL.

## How it showed

After the upgrade, `pg_restore` failed because the partition lacked `cenotaph_moved`.

## Cause

The upgrade adds that column to the parent.

## Fix

An event trigger adds it to the partition just before `ATTACH PARTITION`.

## Cost

Such a statement reads the catalogue once more.

## Test

`OlderPartitionsTest` failed without the fix. The tester's script passes.
