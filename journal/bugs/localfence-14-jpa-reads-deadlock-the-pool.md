# JPA reads deadlock the pool

Found by an independent tester of the services' libraries. With open-in-view, 30 requests that each ran a query and then `fence.read` emptied the pool for 30 s.

**Cause.** The request kept its connection, and the check took another.

**Fix.** If the thread has bound resources, the check runs in a read-only transaction of the app's manager, which reaches that connection and flushes nothing.

**Test.** `SpringFenceTest.aReadUsesTheConnectionThatItsRequestHolds`.

**Cost.** A commit for each such read.
