# objects-6: a Redis purge left an append-only file that had been switched off

**Found by** an independent tester of S3 and Redis.

**How it showed.** After `CONFIG SET appendonly no`, a purge was recorded while the file still had the erased value.

**Cause.** The purge went by the present `aof_enabled`.

**Fix.** `LogHistory` says whether this run has had a log. One that was switched on later shows in the counters of rewrites. One that the server began with leaves no trace, so each claim notes it in the fences. If settings were changed before any agent looked, the purge asks for `append_only`. Rewriting in that case too was rejected, since it would write a cache's data to a disk that never had it.

**Tests.** `PurgeTest.aLogThatWasSwitchedOffIsRewrittenToo`, and the two after it.

**Cost.** A server that gets `CONFIG SET` before its agent starts needs the new field before a purge.
