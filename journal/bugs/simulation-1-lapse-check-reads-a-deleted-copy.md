# The simulation's check of lapses read the disks of a deleted copy

## Found by

Seed 9 of `MovesUnderFaultsTest.aMoveEndsUnderEveryKindOfFault`, which failed with `PURGED_MEANS_GONE` on every run.

## How it showed

| Time (s) | Event |
|---|---|
| 7.511 | A row of an erased subject is planted on `ledger-0`, which is being drained. |
| 11.115 | The patrol removes the row. Its bytes stay in the files until a purge. |
| 11.856 | The shard has moved to `ledger-1`, and `ledger-0` deletes its copy before it has purged. |
| 11.860 | The authority records the deletion. |
| 12.700 | The erasure is shown as purged, and the check finds the row's bytes on `ledger-0`. |

## Cause

The check was wrong, and the authority's answer was right. A node deletes a copy's files before it reports the deletion (`NodeMoves.shed`), and the authority then stops waiting for that copy's purge.

The simulation deletes a copy by taking it out of the cluster's list (`Cluster.moveOut`), and the objects that stood for its disks keep their contents. `WatchChecks` allowed for that when it checked ordinary rows. It reached planted rows through the planting's own reference to the node, and so read files that no longer existed.

## Fix

Both checks now use one rule: a copy is judged for as long as it has files. The simulated deletion decides that, and the authority's state does not. A copy that has left its shard but is not deleted yet is judged as before, so an authority that stopped waiting for it too early still fails the check.

The product did not change, and neither did any seed, workload, timing or limit.

## Test

Seed 9 fails without the change and passes with it. The check draws no random numbers and schedules nothing, so the seed takes the same path.
