# A reopened subject's writes conflict with the library

Found by an independent tester of the services' libraries. At `REPEATABLE READ`, 26 of one caller's 300 writes failed to serialize.

**Cause.** The later transaction that took the tally raced with the next write.

**Fix.** [The last check](../fence-at-the-commit.md) takes it, and that transaction is gone.

**Test.** `sdk/fence-cases.json`, "the tally commits with the write".

**Cost.** See localfence-9.
