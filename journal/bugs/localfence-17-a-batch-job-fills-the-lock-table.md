# A batch job fills the lock table

Found by an independent tester of the services' libraries. One transaction that fenced 20,000 customers in turn ran PostgreSQL out of shared memory.

**Cause.** The limit of 64 advisory locks was for a call.

**Fix.** It is for the transaction. Later subjects take only their guard's row.

**Test.** `WaitsTest.aTransactionTakesFewOfPostgresLocks`.

**What failed.** The first fix held those rows alone, which [deadlocked two jobs](guards-3-two-large-jobs-deadlock.md).

**Cost.** Those subjects' writes do not queue behind a waiting sweep.
