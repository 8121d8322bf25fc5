# A recovery after `archive off` undid an acknowledged erasure

## Found by

The author of [the witnesses' one rule](../witnesses.md#one-rule-060), by reading. An independent tester then ran it.

## How it showed

1. In a cluster with an archive, kill both store nodes and copy the members' disks.
2. Erase Ann. The archives witness it, and the answer is 202.
3. Kill the members, run `cenotaph archive off`, and put the copies back.
4. Start everything. The authority rightly waits, since the former archive has a later mark.
5. Run `cenotaph recover authority-0`.

The recovery left the stores open. Ann's row was served, a write at generation 1 got 200, and the authority said `erased: false`.

## Cause

A start reads the archive that the disk names (`LastArchive`), but a recovery read only the configured one. With none, the store nodes alone vouched.

## Fix

`recover` and `restore` refuse if the node's disk names an archive that is not the configured one. The operator gives `--archive`, or `--no-archive`, which keeps the stores closed.

Choosing the folder by its marks was rejected. Old disks may have filled a new archive, and a member's own folder may lag behind the others'.

## An empty disk

The first fix asked only the recovering node's disk. With that disk emptied, the same steps again ended in "Recovered", with two fences of three and the stores open.
So `archive off` and `archive set` now leave the old folder's name in the cluster's folder and in each bundle (`former-archive`), and it stands in for a disk that names no archive.

| Option | Verdict |
|---|---|
| A recovery on an empty disk always closes the stores | It burdens every cluster that never had an archive. |
| Marks say that an archive counts | The setting is each member's own, so during a rolling change a mark without the flag could outrank one with it. |
| A field in `node.json` | Release 0.5.0 would refuse the file after going back. |

The price is that a cluster which gave up its archive long ago must still give `--no-archive`, and its stores then stay closed until `hold confirm`.
Bundles from before the archive was first set know nothing of it, so the manual's rule to use the present bundles still matters.

## Test

`LastArchiveTest.aRecoveryAsksForTheFormerArchiveAndFindsTheErasureThere`, `aRecoveryOnAnEmptyDiskAsksForItToo` and `aRecoveryWithoutTheFormerArchiveKeepsTheStoresClosed`.
