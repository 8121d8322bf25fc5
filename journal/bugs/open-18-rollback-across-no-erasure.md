# A rollback across no erasure left `nothing_found` possible

It was what [an earlier fix](agents-8-nothing-found-after-external-loss.md) left. A loss was noticed only if the saved progress went back.

**Fix, for Redis.** The agent knows from the seal when data has been loaded, and reports that as a loss. The flag is kept in the data, so an agent that dies before its report loses nothing.

**Fix, for PostgreSQL.** It has [a file of its own](open-18-postgres.md).

**Fix, for services.** A count in the mark goes up every 5 s, and the authority remembers it. A hub that finds a lower one reports a loss. That costs a transaction and a commit for each service every 5 s. The test is `PulseTest`.

**Still open** for buckets, whose objects are restored one by one, so that no marker vouches for the rest, and for a service that loses less than its last 5 s.

**Cost.** After any restart of Redis, no later erasure says `nothing_found`.

**Test.** `RollbackTest.aRollbackAcrossNoErasureIsALossAndANewAgentIsNone`. `SweepCountsTest.anExternalStoreThatGoesBackAcrossNoErasureReportsALoss` is expected to fail.
