# A round destroyed a staged write

**Found by** an independent tester of Iceberg.

**How it showed.** A write was published by moving `main` forward, and rolled back. The next round expired it and deleted its file.

**Cause.** Every snapshot in the snapshot log counted as published.

**Fix.** `Pins` calls a write published only if it led to the present `main`.

**Test.** `HistoryTest.aWriteThatWasPublishedByMovingMainAndRolledBackIsKept`.

**Cost.** Such a write keeps its subjects' erasures partial until its owners expire it.
