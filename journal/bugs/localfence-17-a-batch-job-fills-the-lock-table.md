# A batch job fills the lock table

Found by an independent tester of the services' libraries. One transaction that fenced 20,000 customers in turn ran PostgreSQL out of shared memory.

**Cause.** The limit of 64 advisory locks was for a call.

**Fix.** It is for the transaction. Later subjects take only their guard's row.

**Test.** `WaitsTest.aTransactionTakesFewOfPostgresLocks`.

**Cost.** Those subjects' other writes wait for the job.
