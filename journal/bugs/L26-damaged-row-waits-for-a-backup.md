# Reads of a damaged row failed until the next backup

## Found by

A reading of the limits in `faults.md`.

## How it showed

With three copies, a read that met a bad block got 500, and so did each later one for up to a day.

## Cause

Only a backup, a purge or a sweep had the rows checked.

## Fix

A read that fails in the engine has them checked too. The copy then gives way and mends.

## Cost

A check reads all the rows. It rests for ten times as long as it took.

## What failed or is left

A blob over 1 MiB is checked as it streams, outside the engine. That failure starts no check.

## Test

`DamagedTableTest.soDoesOneWhoseReadMeetsIt`.
