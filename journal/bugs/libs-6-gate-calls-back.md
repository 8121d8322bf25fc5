# The gate called back into a busy service

Found by an independent tester of the libraries and services' restores. A service with one worker hung for 20 s at each write for some reopened subjects.

**Cause.** The hub asked for a count while the service waited for its verdict.

**Fix.** That of [services-1](services-1-library-write-deletes-live-rows.md).

**Cost.** None beyond that fix's.

**Test.** `test_rows_from_an_old_writer_are_neither_deleted_nor_hidden` in the Python library.
