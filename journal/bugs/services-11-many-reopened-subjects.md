# A write for 200 reopened subjects was always refused

Found by an independent tester of hubs and services. It got `unverified` while everything was up.

**Cause.** The gate queued a count for each, and the queue held 128.

**Fix.** That of [services-1](services-1-library-write-deletes-live-rows.md).

**Cost.** None beyond that fix's.

**Test.** `test_rows_from_an_old_writer_are_neither_deleted_nor_hidden` in the Python library, which writes while the service answers no hub.
