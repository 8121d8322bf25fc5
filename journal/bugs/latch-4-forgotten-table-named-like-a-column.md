# An erasure completed beside a forgotten table that was named like a column

Found by an independent tester of recent fixes. The table was `customer`, and `count` had `WHERE customer = ?`.

**Cause.** The [search](outer-16-forgotten-table.md) took every word of the statements for a table that they read.

**Fix.** Only a name after `FROM`, `JOIN` or `TABLE` counts.

**Cost.** A table in a list with commas is searched too.

**Test.** `test_a_table_that_is_named_like_a_column_is_searched`.
