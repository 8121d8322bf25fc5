# A stream that had read nothing skips rows (open)

**Found by** an independent tester of Iceberg.

**How it showed.** A Spark stream began on an empty table, and was stopped while the first rows came and a round ran. It went on with no error, and never delivered them.

**Cause.** A stream with no offset begins at the oldest ancestor of `main`, and the appends had expired.

**What changed.** By default no snapshot now expires before the table's own settings allow, so the stream must lag by five days instead of six hours. [No fix was found](../iceberg-history.md#what-has-no-fix-here).

**Test.** `HistoryTest.aStreamThatHasReadNothingYetGetsEveryLiveRow` is expected to fail.
