# A library's write deleted a row that had just been committed

Found by an independent tester of hubs and services. About two thirds of 100 reopened customers lost the row that an older writer added at the same moment.

**Cause.** The hub counted zero before its verdict, and the library deleted whatever had arrived since.

**Fix.** That of [services-1](services-1-library-write-deletes-live-rows.md).

**Cost.** None beyond that fix's.

**Test.** `test_rows_from_an_old_writer_are_neither_deleted_nor_hidden` in the Python library.
