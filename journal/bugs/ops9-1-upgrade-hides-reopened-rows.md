# The upgrade from 0.2.0 hid reopened subjects' live rows

## Found by

An independent tester, on the real system.

## How it showed

A joined table had a key `ON DELETE SET NULL`. After the upgrade's `attach`, with an unchanged file, a reopened subject's rows in it were undated:
apps did not see them, the old erasure was partial, and the export was refused.

## Cause

The upgrade adds `cenotaph_loose`, which counts as a new join. All of a table's joins had one name in `cenotaph.dating`, so any new join had the unchanged ones searched too.
Listing a second join did the same.

## Fix

`attach` asks for the search of a join by its first column, so only that join's subjects and heirs are doubted. The new column is null in every row, and leads to none.

## Test

`NewJoinsTest`.

## Cost

None. A subject whom a new join does lead to still has all of its rows in that table undated, and joins that share their first column are searched together.

## What failed

Nothing. Skipping only `cenotaph_loose` would have left the same mistake for a listed join.
