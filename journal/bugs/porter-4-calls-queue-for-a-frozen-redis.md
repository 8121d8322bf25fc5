# Calls queued without limit for a frozen Redis

Found by an independent tester of Redis, by reading. Some of 300 threads on `onLease()` were still waiting after 40 s.

**Cause.** The pool of `RedisConfig.connect` had no limit on waiting, so each call sat out the timeouts of those before it.

**Fix.** A call waits 4 s for a connection, and then fails.

**Cost.** A pool that is that far behind fails calls which would have been served later.

**Test.** `FrozenServerTest` failed without the fix.
