# runbook-9: a total loss lowered the level, and 0.5.0 garbled values

**Found by** an independent tester of the operator's tools.

**How it showed.** After the raise to level 6, every machine was lost, and the authority was restored from a backup of level 5. The stores went back to 0.5.0, which served a borrowed value's place as the value.

**Cause.** A recovery does not learn the level from the stores' backups, and data with borrowed values had a version that 0.5.0 accepted.

**Why it cannot happen now.** Release 0.7.0 never serves below level 6, so 0.5.0 cannot be put back. A total loss can still take the level from 7 to 6. But no store node's code depends on level 7, so its data and backups are the same at both levels, and 0.6.0 reads them. That is from reading the code, and no such loss was run.

**What is left.** A release that changes a store's data with the level must give it a version that the release before refuses.
