# raise-1: a recovery during a raise trusts copies that have restarted

Fixed. It was found by reading, after [the same flaw in moves](../moving-copies.md) was fixed. `ShardRecoveryTest` shows the recovery's decision. The loss itself has not been reproduced.

A recovery left a raised shard's first copy alone in the in-sync set if no survivor knew of a wider set. Copies save their sets in the background.
Say that the two new copies join, take over and confirm writes, that all three nodes then crash before any has saved a wider set, and that the authority's record is lost too.
The first copy then leads with the shorter log, and those writes are gone.

A raise now has the rule of a move: the first copy stays alone only if the new ones have run throughout. Otherwise the shard stops until an operator runs `accept-loss`,
which refuses any copy but the one that holds most. That costs a stop after a full restart with a recovery in mid-raise.

Taking the best of the three logs with no operator was rejected. No survivor has the new copies' ids, so two emptied disks would look like two that had never joined.
