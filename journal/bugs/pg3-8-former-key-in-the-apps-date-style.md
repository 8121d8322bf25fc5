# A former key with a date was written in the app's DateStyle, and read in the agent's

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

With `DateStyle = 'SQL, DMY'`, the line of a deleted order of 2 January outlasted a complete erasure. For 25 January every sweep
failed.

## Cause

The key was cast to text in the app's session.

## Fix

Dates and times are written as JSON writes them, which is ISO in every session. No other type of a join key depends on a setting for
its meaning.

## Test

`FormerHoldersTest.aKeyWithADateMeansTheSameWhateverTheAppsDateStyle`.

## Cost

None.

## What failed

Nothing.
