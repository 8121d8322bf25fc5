# A drain that was run again after a recovery was refused

The check of operators' procedures showed it with seed 9101. The authority was restored during a drain, from a backup that was older than the store's splits. `node drain --wait` was run again, as its help says,
and exited with 4, because the store "is being split". Nothing was lost, and the same command worked later.

Such a recovery has the store clean again, and no copy moves meanwhile. With `--wait`, a drain or a rebalance now waits up to a minute for the cleaning to end, and shows its progress.

The refusal is a race, and `testing/outside/run procedures 9101` showed it once. `DrainTest` has no race, since its authority is scripted.
