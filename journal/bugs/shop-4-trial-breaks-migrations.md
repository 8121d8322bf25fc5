# A trial failed a migration, and apps' writes after others

## Found by

An independent tester of PostgreSQL under a Django app.

## How it showed

During a trial, `fill_hidden` got `42809`. After a linking column was renamed or dropped, each write to its table got `42703`.

## Cause

`fill_hidden` required a rule in force. The triggers' functions name columns as text, and no agent follows migrations during a trial.

## Fix

`fill_hidden` does nothing in a table that has no fence, since no row of it is hidden. In a trial, each trigger's function has a handler
that notes such an error as `table_changed` and lets the write through.

## Cost

During a trial, each of those calls is a subtransaction.

## Test

`TrialTest.noMigrationMakesItFailAWrite` and `itHasNoHiddenRowToFillIn`, which failed without the fix
