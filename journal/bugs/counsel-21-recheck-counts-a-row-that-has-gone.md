# counsel-21: `recheck` counts a kept row that has gone

**Found** by an independent tester of holds and proof. The row was deleted while the hub restarted. `recheck` and the certificate went on listing it.

**Cause.** The new incarnation compared its count with its own empty memory, and `recheck` printed the authority's.

**Fix.** That of [counsel-14](counsel-14-recheck-misses-a-late-kept-row.md): the count is fresh, and is compared with the authority's record.

**Test.** `AgreeingViewsTest.aRecheckThatCountsOtherKeptRowsHasThemListedAgain`.

**Cost.** None.
