# A rollback across no erasure left `nothing_found` possible

It was what [an earlier fix](agents-8-nothing-found-after-external-loss.md) left. A loss was noticed only if the saved progress went back.

**Fix, for Redis.** The agent knows from the seal when data has been loaded, and reports that as a loss. The flag is kept in the data, so an agent that dies before its report loses nothing.

**Still open** for PostgreSQL, services and buckets. A counter that is saved in the data and remembered elsewhere would narrow it to that counter's interval. Within the interval, a rollback looks exactly like the app's own deletes. That was not built.

**Cost.** After any restart of Redis, no later erasure says `nothing_found`.

**Test.** `RollbackTest.aRollbackAcrossNoErasureIsALossAndANewAgentIsNone`. `SweepCountsTest.anExternalStoreThatGoesBackAcrossNoErasureReportsALoss` is expected to fail.
