# A recovery applied a lone disk's discarded erasures, closed PostgreSQL, and lost pauses

## Found by

The developer of the new recovery, by reading, and two independent testers.

## How it showed

1. If a deposed leader's disk was the only one that survived, its last erasures were applied, though Raft may have discarded them.
2. After `--overrule`, or once a restored authority had reused a position, PostgreSQL failed on `fence_pkey` and stayed closed.
3. A pause that only the newer of two backups had was lost. Limits and retirements came from one source too. So was one that only the stores knew of.
4. Only one chain of audit checkpoints goes on.

## Cause

1. Nothing on one disk shows that a later leader replaced its tail.
2. A fence's position was both its place in the log and the key of PostgreSQL's table.
3. They were not merged, and a store told a recovery nothing of them.
4. A checkpoint signs the log's first lines, and two histories have different lines there.

## Fix

1. With less than a majority of the disks, an erasure counts as committed if a snapshot, a store's log or mark, an external store's
   head or a recorded acknowledgement shows it. `Plan` refuses the recovery over any other until the operator gives `--spare` or
   `--erase-doubtful`. For a spared one the disk is replayed up to that command, and the rest is merged as a fork's is.
2. The fences that the database has keep their positions, and the others follow them. Both orders end at the log's length.
3. `SurvivingOrders` repeats every source's retirements, and each store's latest pause and limit. Each copy also saves the last that it has heard of
   (`OrderMemory`), which stands if it is [later](brk7-2-recovery-undoes-a-later-pause.md) than every disk's.
4. No log can extend both chains, so this cannot be fixed. The recovery's notes and its audit event now give the number and hash of
   the checkpoint at which the other chain ends.

## Test

`DoubtsTest`, `ReorderedFencesTest`, `SurvivingOrdersTest` (its pause that only the stores know of was expected to fail), `ShardChannelTest.andTheLastPauseAndLimit` and `RebuildTest.aChainOfCheckpointsThatCannotGoOnIsNamed`.

## Cost

A recovery may need a second run with the operator's ruling, and one more working copy. Each install of fences in PostgreSQL takes two
more statements. Neither was timed.

A copy syncs one small file for each change of a pause or limit.

## What failed

Both were rejected on paper. Holding the subject of a doubtful erasure unasked would serve her if it had been acknowledged.
Renumbering PostgreSQL's fences would put a new erasure before rows that are stamped with the old positions, so that they would outlive it.

## What is left

The second chain is a [stated limit](../../docs/faults.md#the-authority). Erasures that follow a spared one, or that only an external store held, get [new ids](../erasure-ids.md), and their old ones get 404.
