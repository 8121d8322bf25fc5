# A parent that is put back is deleted with its child's last rows

An independent tester of these fixes put a machine back to before a split and a move. It deleted the parent, and half the rows were then in no file.
The first form of [the rule on deletions](../proof-before-deleting.md) asked only the same shard, which had dropped the child's half.

If the data or a backup is from before a split, every shard that shares its subjects must now serve and show a sound backup. One that has accepted a loss must contain its records too.
That costs each of them a backup. A child's repair cannot fetch from the kept parent, so the tester's script still fails: all 20 rows stay in files, and `accept-loss` serves only 10. Copying the parent's backup to the child was not tried.

The test is `NodeMovesTest.aCopyFromBeforeASplitIsKeptUntilTheChildShowsASoundBackupToo`.

`SalvageTest.aChildTakesItsRowsFromAParentThatAFormerNodeHasKept` shows that the child's repair finds no rows, and is expected to fail.
