# A parent that is put back is deleted with its child's last rows

An independent tester of these fixes put a machine back to before a split and a move. It deleted the parent, and half the rows were then in no file.
The first form of [the rule on deletions](../proof-before-deleting.md) asked only the same shard, which had dropped the child's half.

## Fix

If the data or a backup is from before a split, every shard that shares its subjects must now serve and show a sound backup. One that has accepted a loss must contain its records too.

That kept the rows, but `accept-loss` could not reach them, since a child looked only to a parent that served on its own node. It now asks every node of the store
for an ancestor's files from before the split (`Inheritance`), and fetches them with their log as it does from a former copy.

## Cost

A deletion costs each of those shards a backup. A child's repair copies the parent's files over a connection even on its own node, and reads them twice.
It refuses while a node that may have them is silent or runs 0.4.0, unless `--without` names that node.

## What failed

The fetch first required the node's fences to reach the last position in the source's progress. Real progress also holds marks far beyond any fence, which the scripted tests lacked,
so every fetch with a log would have been refused after an erasure. Reading `Restore` showed that, and [the same mistake there](disks-4-marks-pass-for-erasures.md).

## Tests

`NodeMovesTest.aCopyFromBeforeASplitIsKeptUntilTheChildShowsASoundBackupToo` and `SalvageTest.aChildTakesItsRowsFromAParentThatAFormerNodeHasKept`. The tester's script now serves all 20 rows.
In a run with erasures before and after the snapshot, those subjects stayed erased and the kept parent's node became ready.
