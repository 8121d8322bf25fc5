# counsel-8: kept rows that were called old are never deleted

**Found** by an independent tester of holds and proof. `store reopened-rows ... old` promised a deletion, and the ledger row stayed past its date.

**Cause.** That of [counsel-7](counsel-7-restored-kept-rows-stay-for-good.md).

**Fix.** The same. The answer that is saved beside the rows makes them dead.

**Test.** `SweeperTest.aReopenedSubjectsKeptRowsExpireOnceTheyAreKnownToBeOld`.

**Cost.** None.
