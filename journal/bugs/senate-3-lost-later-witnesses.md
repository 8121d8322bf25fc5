# senate-3: a recovery overlooked witnesses that had joined after its backup

## Found by

A developer, while joining the three places that decided whether to close the stores.

## How it showed

In a test, the backup knew one store, and two later ones were lost with the authority. The first store had missed an erasure, and was left open.

## Cause

The recovery counted among the nodes that the backup knew, unless it knew none or one had gone.

## Fix

`Histories.mayLackErasures` is the one rule. A state that has every survivor's mark knows who the witnesses were. Any other counts among all the configured nodes.

## Cost

A configured node that never ran counts as lost, so a restore can close the stores needlessly, until `hold confirm`.

## Test

`LostFactsTest.storesThatJoinedAfterTheBackupMayHaveBeenTheOnlyWitnesses`.
