# SQLite in autocommit loses every write

Found by an independent tester of the services' libraries. With `autocommit=True`, ten Python writes returned and no row was stored.

**Cause.** The transaction began in SQL, and ended with `commit()`, which does nothing in that mode.

**Fix.** It ends in SQL too, which also fails if it has ended early.

**Test.** `test_sqlite_in_autocommit_mode_keeps_its_writes`.

**Cost.** Nothing.
