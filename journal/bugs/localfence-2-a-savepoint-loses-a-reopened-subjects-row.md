# A savepoint loses a reopened subject's row

Found by an independent tester of the services' libraries. A reopened subject's first write answered 200. Its row was hidden, and her next write deleted it.

**Cause.** The rollback to a savepoint undid the raise of her guard, so the row lay under the tombstone.

**Fix.** [The last check](../fence-at-the-commit.md) fails the commit if the guard is low and the subject has rows. With no rows it passes, so a job that always skips one step still commits.

**Test.** `SpringFenceTest.aStepThatIsUndoneFailsOnlyATransactionThatIsInDanger`, and `sdk/fence-cases.json`, "a reopened subject's row never lies under its tombstone".

**Cost.** The caller tries again.
