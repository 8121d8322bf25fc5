# A rollback across no erasure left `nothing_found` possible

It was what [an earlier fix](agents-8-nothing-found-after-external-loss.md) left. A loss was noticed only if the saved progress went back.

**Fix, for Redis.** The agent knows from the seal when data has been loaded, and reports that as a loss. The flag is kept in the data, so an agent that dies before its report loses nothing.

**Fix, for PostgreSQL.** It has [a file of its own](open-18-postgres.md).

**Fix, for buckets and services.** An erasure that one of them has confirmed never says `nothing_found`. Objects are restored one by one, and a service's last writes reach no hub, so neither can show that it never had a row.

**What failed.** A count in a service's mark goes up every 5 s, and a hub that finds a lower one reports a loss. That missed a loss of less than 5 s. It stays, since [the directory](helm-1-restored-directory-still-settles.md) needs it.

**Cost.** After any restart of Redis, no later erasure says `nothing_found`. In a cluster with a bucket or a service none does, so only the preview warns of a mistyped id there.

**Tests.** `RollbackTest.aRollbackAcrossNoErasureIsALossAndANewAgentIsNone` and `TestimonyTest.aHostedStoresZeroDoesNotShowThatItNeverHadARow`. The second was seen to fail without the fix.
