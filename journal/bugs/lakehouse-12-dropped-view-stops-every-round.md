# A dropped view's file stopped every round

**Found by** an independent tester of Iceberg.

**How it showed.** The store was faulty with an `IllegalArgumentException`, and erased rows stayed in `main`.

**Cause.** Every metadata file in the folder was parsed as a table's, and that failure came before the next round.

**Fix.** A file that is no table's is passed over, and a table's that cannot be read is named. No failure to delete stops a count or a rewrite.

**Test.** `UncountedTest.aViewsFileInTheFolderIsPassedOver` and `aStateThatCannotBeReadIsNamedAndStopsNoRewrite`.

**Cost.** Nothing.
