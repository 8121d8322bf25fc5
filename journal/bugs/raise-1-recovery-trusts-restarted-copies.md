# raise-1: a recovery during a raise trusts copies that have restarted

Open. It was found by reading, after [the same flaw in moves](../moving-copies.md) was fixed. `ShardRecoveryTest` shows the recovery's decision. The loss itself has not been reproduced.

A recovery leaves a raised shard's first copy alone in the in-sync set if no survivor knows of a wider set. Copies save their sets in the background.
Say that the two new copies join, take over and confirm writes, that all three nodes then crash before any has saved a wider set, and that the authority's record is lost too.
The first copy then leads with the shorter log, and those writes are gone.

A move now needs a target that has run throughout. The same rule for a raise would stop the shard after any full restart with a recovery in mid-raise, because no survivor has the new copies' ids.
So `Coverage` must first learn to accept the best log of all three when all three answer, as it does for a split's new child.
