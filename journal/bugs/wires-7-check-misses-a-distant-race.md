# `check-service` missed a race in a distant deployment

Found by an independent tester of `check-service`. At 30 ms each way, a guard that was selected `FOR UPDATE` earned `fenced`.

**Cause.** Verdicts were let go within 8 ms of a sweep that first needs a round trip, so the writers always won.

**Fix.** `RaceTiming` moves that window towards the moment at which either side wins.

**Cost.** None.

**Test.** `RaceTimingTest`.
