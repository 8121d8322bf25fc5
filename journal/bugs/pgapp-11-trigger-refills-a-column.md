# A trigger refilled an anonymized column during the sweep, and the count did not look

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

Deleting Ann's file set her anonymized ticket's `last_activity` to the file's name. The erasure completed.

## Cause

The judge let a sweep's triggers update a marked row freely. The count looked only for stamps, and that row had none left.

## Fix

In a sweep, a cleared column of a marked row stays null, and the rest of the trigger's update stands.

The count now checks the outcome by itself. It asks each partition on its own, and adds every anonymized row that has a value
which should have gone. Such a row names nobody, so it counts for every erasure, and any sweep clears it. The patrol has every
erasure verified again when it meets one. That finds what 0.4.0 left.

## Cost

A table with `anonymize` has one more index, which is all but empty. An update of a listed column can no longer be a heap-only
one. A count has a branch for each partition.

The check leaves out `owned` columns, and tables where a mention owns columns. A value there may be a live person's, since one
mark serves all links.

## Test

`OutcomesTest.aTriggerRefillsNoAnonymizedColumnAndKeepsItsTotal`, `thePatrolFindsAValueThatWasLeftInAnAnonymizedRow` and
`theCountAsksAPartitionThatIsHalfDetached`
