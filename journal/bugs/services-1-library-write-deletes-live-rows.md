# A library's write deleted a reopened customer's live rows

Found by an independent tester of hubs and services. In a counted or attested store, the first write through a library deleted the rows that an older writer had given a reopened customer.

**Cause.** The library deleted all rows under a low guard. The hub tried to make that safe by counting before its verdict, outside the writer's transaction, and took a missing guard for a safe one.

**Fix.** The gate no longer calls the store. Its verdict is `undated` unless the store was fenced at the reopening, or the rows were called old. The library counts under the guard's lock, and refuses the write if undated rows are there. A caller that does not promise this, with `?undated=spared`, is refused wherever it could delete live rows. The promise is in the query, because a hub of 0.4.0 refuses unknown fields in the body.

**Cost.** A library of 0.4.0 cannot write for a reopened subject in a weaker store, or for one whose rows were called new.

**Test.** `test_rows_from_an_old_writer_are_neither_deleted_nor_hidden` in the Python library, its TypeScript counterpart, and `ReopenedSubjectsTest`.
