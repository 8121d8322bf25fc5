# `attach --after` took a row from its last owner

## Found by

The random test of owners, once it changed ids again.

## How it showed

A row's referrer had become nobody's, and the row had stayed its last owner's. A migration then changed someone else's id. The row, which had
other owners too, was missing from that subject's export. If it had no others, the migration was refused instead.

## Cause

The migration gave each row its referrers' present owners, even if those were none.

## Fix

A row at which no live owner points keeps its stamp, as it does at an app's write.

## Cost

None.

## Test

`ChangedIdsTest.aRowWhoseReferrerIsNobodysKeepsItsLastOwnerThroughAMigration` and `RandomHistoryTest.rowsFollowTheIdsThatMigrationsChange`
