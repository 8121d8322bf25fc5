# A forgotten reopening leaves a subject open

Found by an independent tester of the services' libraries. After a restore of the authority that lacked a reopening, the erased subject's row was shown and her writes passed.

**Cause.** Her guard was 3 and her tombstone 2. No guard is lowered, and a local fence takes an odd one for a live subject.

**Fix.** `/erase` and `/count` show the guard to `GuardPass`. If it is still ahead behind a barrier, the pass stops before that erasure, and the authority returns the store to the gate. Raising the guard to 4 was rejected: a reopening at 3, which is how an operator keeps the newer rows, could then never write.

**Test.** `LocalFenceTest.guardsGoOnWhileTheEpochWaitsAndOneThatIsAheadEndsTheLocalFence`.

**Cost.** The whole store asks the gate until that subject is reopened. A hub's first batches take two calls each.
