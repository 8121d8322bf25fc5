# brk16-2: a search's next page got 431

## Found by

An independent tester who tried to break the last fixes.

## How it showed

After 976 rows, with a query of 237 mostly Cyrillic characters.

## Cause

The cursor from the fix of brk15-1 and such a query passed the 8 KiB that a request's head could have.

## Fix

A head may have 16 KiB.

## Test

`HttpServerTest.aUrlHasRoomForASearchsLongestQueryAndCursor`, which failed before.

## Cost

A proxy in front of a search store needs the same room.

## What failed

The earlier fix foresaw this, and called it a cost.
