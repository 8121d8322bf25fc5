# A copy got wrong bounds

**Found by** an independent tester of Iceberg.

**How it showed.** After a round copied an imported file with timestamps in milliseconds, queries missed its live rows, and a retention delete dropped them.

**Cause.** Iceberg's `footerMetrics` takes a footer's raw values for the table's type.

**Fix.** `CopyMetrics` gives metrics only for columns that are stored exactly as the table's type prescribes. The original's bounds cannot be reused, since they may be erased values.

**Test.** `CopiesTest.aCopyHasBoundsOnlyWhereItsValuesAreTheTables`.

**Cost.** Queries cannot skip a copy by such a column, by a UUID, or by a column that was widened after the file was written.
