# A restore forgot the swept keys

## Found by

An independent tester of PostgreSQL.

## How it showed

After a restore, a queued job saved a swept note with no link, and it showed.

## Cause

The keys were only in the database.

## Fix

Each agent copies them into its file of erasures, and gives them back before the first lease.

## Cost

See [the rule for rows with no link](../postgres-unlinked-rows.md).

## Test

`UnlinkedRowsTest.aRestoreForgetsNoSweptKey`
