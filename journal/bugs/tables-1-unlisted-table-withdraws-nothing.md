# Two ways for a service's table to go unseen

Both came from reading the code, and both were then shown by tests in `sdk/python/tests/test_tables.py`.

**A subquery passed for a table.** In SQLite and MySQL the library reads `count`'s statements to learn its tables. It knew `WITH notes AS (`, but not a column list or `MATERIALIZED`.
So `WITH notes (n) AS (...) SELECT ... FROM notes` counted as a read of the table `notes`. The scanner now follows the whole grammar of that clause.

**Complete erasures stayed complete beside an unlisted table.** `CREATE TABLE letters AS SELECT ...` may copy rows from a backup, yet only new erasures waited.
The hub now reports the table as the fault that PostgreSQL's agent reports, which withdraws every confirmation (`TableWatch`). Sweeps and guards go on meanwhile.
Only a count shows the table, so a fenced service that has had no count for 10 s is asked for one. Counted stores are not, since their counts can be costly and their erasures are never complete.
