# wires-8: an export succeeds across a restart of Redis

## Who found it

An independent tester of the libraries and the Redis connector.

## What was seen

Redis loaded an older snapshot during an export of 60 large values. The export ended in good order, with 4 current values and about 30 older ones.

## Cause

Cursors were tied to the data's lineage, but the large values of the last page were fetched after the last cursor.

## Fix

Such a page is followed by an empty one, whose cursor fails on other data. That holds for every store with an agent.

## Cost

One more call for such a listing.

## Test

`ListCursorsTest`.
