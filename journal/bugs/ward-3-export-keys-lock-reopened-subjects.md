# A change in an export's keys stopped reopened subjects

Found by an independent tester of recent fixes. It was never released. With no restore, a reopened subject's writes and export failed once a deployment renamed the export's keys, or another subject's write added a row to her inbox.

**Cause.** An attempt at [outer-15](outer-15-partial-restore-of-a-service.md) took any unknown key in the export for a restored row.

**Fix.** That attempt was undone.

**What failed.** Requiring a new value too, and a row that has gone, would have passed both cases. It was rejected on paper, since an inbox that drops old rows, or a new format of both keys and values, would still be stopped.

**Test.** None of its own, since the code is gone. The libraries no longer call `export` in a read or a write.
