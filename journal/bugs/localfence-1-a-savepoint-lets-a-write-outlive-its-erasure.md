# A savepoint lets a write outlive its erasure

Found by an independent tester of the services' libraries. A Spring transaction was fenced in a `NESTED` step that was rolled back. It then wrote the row, and committed after the erasure was complete.

**Cause.** A rollback to a savepoint releases the locks taken since, and nothing remembered what had been fenced.

**Fix.** [The last check](../fence-at-the-commit.md) locks each guard again before the commit.

**Test.** `SpringFenceTest.aRollbackToASavepointLetsNoWriteOutliveAnErasure`, and `sdk/fence-cases.json`, "a write that has lost its lock".

**Cost.** One statement for each subject.
