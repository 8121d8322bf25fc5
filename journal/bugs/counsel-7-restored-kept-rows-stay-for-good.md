# counsel-7: a reopened subject's restored kept rows stay for good

**Found** by an independent tester of holds and proof. A restore brought back an expired ledger row of a subject who had since been reopened. Nothing deleted it, and her writes failed.

**Cause.** The hub and the authority each spared every kept row of a reopened subject, though the guard showed that it was old.

**Fix.** `Erased.fateOf` says whether rows are live, dead or in doubt, and dead ones expire. The authority asks only about holds.

**Test.** `SweeperTest.aReopenedSubjectsKeptRowsExpireOnceTheyAreKnownToBeOld`.

**Cost.** None.
