# A recovery lifted an erasure that was acknowledged on put-back disks (ops8-3 and ops8-5)

## Found by

An independent tester of the operator's tools.

## How it showed

Ann was erased and reopened. The authority and one store were put back from a snapshot while the other store was away, and she was erased again. The operator stopped the authority, started that store and ran `recover`, in the runbook's order. She was live, her rows were served, and her erasure showed as complete. The same happened with every folder put back, if only Redis had the reopening.

## Cause

A reopening stood unasked if the state had never been recovered and knew of no old disks. A state learns of those only from a store that returns while it runs.

## Fix

Any state may have run on old disks. A reopening stands unasked only if nobody asked for the erasure again, and it is dated later or a node that has it had confirmed the tombstone. Otherwise the operator rules.

## Test

`LateReopeningsTest.soIsOneOnDisksThatWerePutBackWhileTheStoreWasAway`, `orWithEveryMarkPutBackIfOnlyAnExternalStoreHasTheReopening`, and the tester's scripts, with and without a repeated request.

## Cost

A restore from an old backup can ask about a subject whose erasure was unconfirmed or repeated at the time of the backup, and who was reopened since. A second recovery asks about any such reopening that the first could not see. A test in `RebuildTest` had it stand unasked, and now expects the question: its sources look just like those of this bug after one more recovery.

## What failed

This is the third fix of the kind; see [the first two](recovery-lifts-a-repeated-erasure.md). Each asked whether the state was known to have forked, where it should have asked whether it was known not to have. So did the first version of this one, which looked for a store's mark that the state lacks. Redis keeps no mark.

An independent tester broke the second version twice. It took an empty backlog for a confirmation, which another shard's node has without hearing of the erasure (brk10-2). And a refused hold hid that the
erasure had been asked for again (brk10-3). The node's own confirmations are now asked, and a repeated request has a stamp of its own, which is never cleared. `orIfTheNodeOfAnotherShardHasNothingToConfirm` and
`aRefusedHoldDoesNotHideThatTheErasureWasAskedForAgain` cover them.
