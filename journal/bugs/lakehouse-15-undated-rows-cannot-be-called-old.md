# lakehouse-15: rows in doubt cannot be called old

**Found** by an independent tester of Iceberg. The subject was reopened after the lake joined. A row with no generation kept the erasure partial, and `reopened-rows` was refused.

**Cause.** The lake doubted by its table's first round, and the hub and the authority by the store's joining.

**Fix.** The hub asks about whatever the store doubts. From level 7 the authority accepts an answer to any question that it has on record.

**Test.** `OldAnswersTest.whateverTheStoreDoubtsIsAskedAboutAndCanBeAnswered`.

**Cost.** None.
