# A slow count stopped the patrol for good

Found by an independent tester of hubs and services. With 450 erasures and 25 ms for each count, a row that came back was never deleted.

**Cause.** The patrol always asked for 512 subjects in one call of 10 s, and repeated the same call.

**Fix.** `Recount` starts with 16, doubles while calls are quick, and shrinks on a failure. It steps over a subject that fails twice alone, and then goes round again, since that pass was not clean. A lapsed erasure shows the patrol's error.

**Cost.** While one subject's count always fails, rows are removed but no lapse of that store ends.

**Test.** `SweeperTest.thePatrolGetsPastSlowCountsAndASubjectThatAlwaysFails`.
