# guards-3: two large jobs deadlocked

**Found by** an independent tester of the fixes to the services' libraries. No release has it.

**How it showed.** Two Java transactions fenced the same 100 customers in opposite orders. One failed in each of three rounds on MySQL.

**Cause.** The fix of localfence-17 held a transaction's 65th and later guards alone, to spare PostgreSQL's table of locks.

**Fix.** Those guards are shared too. Only the advisory lock is left out.

**Test.** `WaitsTest.twoLargeJobsShareAllTheirGuards`.

**Cost.** In PostgreSQL such a guard can pass a waiting sweep, so large jobs that always overlap can hold up one subject's erasure.
