# owners-1: a restored sequence gave out swept keys

**Found by** an independent tester of the fixes to PostgreSQL. No release has it.

**How it showed.** A backup from before Ann's rows was restored after her erasure. A guest's new order then got `CE001`, with the advice to drop it, and a live customer's row got `CE004`.

**Cause.** The fix of ledgers-3 gives swept keys back to a restored database. The agent advanced only the sequences of subjects' ids and of joined keys.

**Fix.** `KnownKeys` also follows the primary key's sequence of each table whose swept keys are refused.

**Test.** `FailoverTest.aRestoredSequenceGivesNoSweptKeyToANewRow`.

**Cost.** Those tables' keys jump by 1,000 or more after a crash or a restore.
