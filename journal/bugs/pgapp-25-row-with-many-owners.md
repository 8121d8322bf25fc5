# A shared row with children could not have a 61st owner

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

The insert got `54000`, since an index row was too large.

## Cause

The parent's unique index held its whole stamp.

## Fix

It holds a boolean, `cenotaph_moved`, which the judge flips when such a stamp changes.

## Cost

Each table whose stamp can have several owners gains that column. Tables with no children get it too, so that copies by position
and subscribers keep the same columns.

## What else was considered

An index on a hash would not do, since the server takes no expression for a key.

## Test

`OrdinaryAppsTest.aParentMayHaveHundredsOfOwnersAndEachNewOneWaitsForItsChildren`
