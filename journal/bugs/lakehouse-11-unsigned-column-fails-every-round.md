# An unsigned column failed every round

**Found by** an independent tester of Iceberg.

**How it showed.** Each attempt ended in a `ClassCastException`, and left a whole copy.

**Cause.** That of [lakehouse-2](lakehouse-2-copy-has-wrong-time-bounds.md). And only a finished round deleted anything.

**Fix.** Such a column gets no metrics. Each pass deletes the copies that it never offered to a commit.

**Test.** `CopiesTest.aCopyHasBoundsOnlyWhereItsValuesAreTheTables`, and the test of lakehouse-10 for the copies.

**Cost.** As for lakehouse-2.
