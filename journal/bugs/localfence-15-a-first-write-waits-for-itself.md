# A first write waits for itself

Found by an independent tester of the services' libraries. A fenced `REQUIRES_NEW` transaction inside a subject's first write hung for good, and erasures got 503.

**Cause.** The outer one had inserted the guard, and the server sees no deadlock within one thread.

**Fix.** The inner write fails at once, and a chore makes the guard, so the next try passes. Leaning on the outer lock was rejected: if that connection is lost, a waiting sweep passes before the inner commit.

**Test.** `SpringFenceTest.aFirstWriteDoesNotWaitForItself`.

**Cost.** Such a first write fails once.
