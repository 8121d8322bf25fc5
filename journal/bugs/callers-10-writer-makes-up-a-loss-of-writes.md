# A writer can make up a loss of writes

This bug is open.

## Found by

An independent tester of roles, limits and the apps' clients.

## How it shows

After a clean restart, a batch names the former epoch with an offset that the shard never gave. `writes_lost` then says that the disks were put back. Later certificates have `nothing_found` false, even after the restart that ends the alert.

## Cause

`LostWrites.compareWithWriter` puts a writer's word on record as a sure loss, and does not name the token.

## The rule that should end it

Seal the marks that writers are given, or let a writer's word raise only an alert that names it.

## Test

`DiskIdentityTest.aWriterThatNamesAnOffsetWhichWasNeverGivenPutsNoLossOnRecord` is expected to fail.
