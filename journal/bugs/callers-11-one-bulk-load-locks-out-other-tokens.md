# One bulk load locks out every other token

This bug is open.

## Found by

An independent tester of roles, limits and the apps' clients.

## How it shows

One token loaded 531,250 rows with `put_many`, into nodes with heaps of 512 MiB, and stopped. Another token's single `put` then got 429 for its whole 30 s.

## Cause

`StoredWrites.judge` gives `NO_ROOM` to everyone once `RecentKeys` is full. `WriteShares` shares bytes among tokens, but nothing shares keys.

## The rule that should end it

Give each token a share of the keys. Or let HTTP batches name a sender, which needs no key for each write.

## Test

`StoredWritesTest.oneBulkLoadLeavesRoomForAnotherWritersKey` is expected to fail. The table knows no tokens yet, so its two writers differ only in their subjects. A fix must give them a token each.
