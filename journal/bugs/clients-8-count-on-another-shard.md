# A count on another shard's node said zero

## Found by

An independent tester of the clients and engines.

## How it showed

With two shards of one copy each, the wrong node answered `{"rows": 0}` for a subject who had a row.

## Cause

Such a node counted any subject, so that misplaced rows could be found.

## Fix

It answers 421. A count that names its shard still finds misplaced rows.

## Test

`StoreRoutesTest.readThatCannotBeAnsweredHereOrNowIsNeverAnEmptyList`, whose case for a quarantined count now uses a subject of
the node's own shard.

## Cost

None.
