# Erasures stayed settled over a table that could not be counted

**Found by** an independent tester of Iceberg.

**How it showed.** A backfill added a file with no field ids. Erased rows were readable, and certificates and reopenings went through.

**Cause.** No fault of the connector said that the table may hold erased rows.

**Fix.** Any failure to load or count a table takes confirmations back, unless the catalog or the storage was out. A count on request fails during any fault.

**Test.** `UncountedTest.commitsThatCannotBeCountedTakeConfirmationsBack` and `anOutageOnlyDelaysThem`.

**Cost.** One refused file makes all of the store's erasures partial until it has gone.
