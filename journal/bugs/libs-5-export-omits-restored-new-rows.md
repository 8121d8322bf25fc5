# An export left out restored rows that were called new

Found by an independent tester of the libraries and services' restores. It succeeded with none of three live rows.

**Cause.** The hub learned of such rows only when a write was tried.

**Fix.** An export fails on any undated rows, which follows from the fences and the guard alone.

**Cost.** None.

**Test.** `ReopenedSubjectsTest.anExportFailsOnRestoredRowsThatWereCalledNew`.
