# `attach --after` took a row from its last owner

## Found by

The random test of owners, once it changed ids again.

## How it showed

Cy's lease had become nobody's, and her home stayed hers. A migration then changed someone else's lease. The home was missing from her
export, and her erasure left it.

## Cause

The migration gave each row its referrers' present owners, even if those were none.

## Fix

A row at which no live owner points keeps its stamp, as it does at an app's write.

## Cost

None.

## Test

`ChangedIdsTest.aRowWhoseReferrerIsNobodysKeepsItsLastOwnerThroughAMigration` and `RandomHistoryTest.rowsFollowTheIdsThatMigrationsChange`
