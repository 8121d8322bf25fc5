# An erasure completes beside a table that a service forgot

It was a caveat in the manual, and is open. The service's `delete` and `count` both leave the table out.

The libraries could compare the catalogue with a list of tables, as the PostgreSQL connector does. An optional list would break no service, and protect those that give one. That remains to be tried.

**Test.** `test_no_erasure_completes_beside_a_forgotten_table` is expected to fail.
