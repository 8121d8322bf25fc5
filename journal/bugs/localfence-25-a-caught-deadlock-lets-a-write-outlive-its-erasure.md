# A caught deadlock lets a write outlive its erasure

Found by an independent tester of the services' libraries. On MySQL, a fenced method caught a deadlock, went on, and committed a row after the erasure was complete.

**Cause.** InnoDB had rolled the whole transaction back, and the next statement began another.

**Fix.** [The last check](../fence-at-the-commit.md), in Java and Python.

**Test.** `sdk/fence-cases.json`, "a write that has lost its lock" and the next case.

**Cost.** One statement for each subject.
