# A policy on an unrelated table failed every count of a service

Found by an independent tester of recent fixes. The policy read a setting that only the app's own transactions have, so no erasure completed.

**Cause.** The [search for forgotten tables](outer-16-forgotten-table.md) sampled every table that the service may select from.

**Fix.** It passes over a table whose row-level security binds the service, since it could not see all of its rows anyway.

**Cost.** A forgotten table of that kind is missed.

**Test.** `test_a_policy_on_another_table_fails_no_count`.
