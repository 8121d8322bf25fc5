# lakehouse-14: rows that were called old are never deleted

**Found** by an independent tester of Iceberg. A row with no generation arrived after the confirmation. The status asked nothing, and the answer had no effect.

**Cause.** Only a sweep took the answer, and a lapse goes through the patrol.

**Fix.** Both paths call `OldAnswers.settle`.

**Test.** `OldAnswersTest`.

**Cost.** None.
