# After a lost reopening, the directory blocked the subject for good

Found by an independent tester of recent fixes. `reopen` and `delete-newer-rows` were both refused, where they worked for any other service.

**Cause.** The saga recognises newer rows by counting again up to the tombstone. The directory's verifier had its own copy of the count, which ignored that bound.

**Fix.** Both verifiers use `Sweeper.rowsWithin`.

**Test.** `SweeperTest.theDirectoryTellsSuchRowsFromOldOnesToo`, which was seen to fail without the fix.
