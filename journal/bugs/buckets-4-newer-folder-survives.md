# A bucket confirmed an erasure beside a newer folder

Found by an independent tester of buckets. After a recovery forgot a reopening, `ann@3/` survived her erasure.

**Cause.** The count stopped below the tombstone.

**Fix.** Such folders are newer rows, as in a built-in store. They are counted, patrolled, and removed only by `delete-newer-rows`.

**Cost.** Each count lists the subject's later folders.

**Test.** `BucketsTest.objectsThatAreNewerThanTheErasureWaitForAnOperator`.
