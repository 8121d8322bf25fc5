# A node witnessed an erasure through a copy that old disks do not ask

## Found by

Reading, after [the witnesses' one rule](../witnesses.md#one-rule-060) was written. The model has one mark for each node, and so had assumed this away.

## How it could show

1. The node `ledger-0` holds shard 0. The authority's disks are copied at mark 39, and a copy of shard 5 then joins the node.
2. Ann is erased with mark 41. The new copy syncs it, and the authority counts the node as a witness.
3. The node crashes before its copy of shard 0 has saved anything past mark 39, which is at most a second after the join.
4. The disks are put back. They turn the copy of shard 5 away as unregistered, before they look at its mark. The copy of shard 0 shows 39, so the node vouches.

The erasure is then undone with no alarm. The steps on the node were shown by a test. The whole was not run on real processes, since the window is under a second.

## Cause

The rule is about nodes, but each copy kept a mark. A node witnessed by the newest of them, and vouched by those that the disks knew.

## Fix

A node has one `Witness` and one mark, which every copy shows. A start takes the newest mark that any copy of 0.5.0 has left.

Counting a node by its *oldest* copy was rejected. The authority cannot know which copies some older disk has, and a node would witness at the pace of 200 syncs.

Below level 6 the mark also goes into one copy's own file, because 0.5.0 may be put back and reads only those. A node that still runs 0.5.0 still has the gap.

## Test

`WitnessTest.aMarkThatOnlyANewCopyWasGivenIsShownByTheOldOneAfterACrash` failed before the fix. `WitnessesTest.aCallThatBeginsWithACopyWhichTheseDisksDoNotKnowCountsForTheOthers` has the authority's side.
