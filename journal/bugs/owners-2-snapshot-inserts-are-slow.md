# owners-2: inserts under a snapshot are about 30 times slower

**Found by** an independent tester of the fixes to PostgreSQL. No release has it.

**How it showed.** 3,000 inserts into a table with `moves` took 0.17 s at `READ COMMITTED` and 3.8 s at `REPEATABLE READ`, on a busy machine. Release 0.6.0 took 0.12 s.

**Cause.** Each row's key is now checked against the swept keys. A snapshot may be older than a sweep, so it asks through the second connection for each row.

**Still open.** It should ask only if a sweep has committed since the snapshot. That the snapshot has every fence is not enough, since the sweep commits later than its fence.

**Test.** It has none yet.
