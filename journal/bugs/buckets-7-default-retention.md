# A default retention made the probe fill the bucket

Found by an independent tester of buckets. It gained two locked objects a second.

**Cause.** The probe could not clean up, and its failure was not remembered.

**Fix.** It reads the lock's configuration first, and says that the bucket can only be counted. It writes no new key while its last one is there.

**Cost.** Such a bucket cannot be fenced.

**Test.** `BucketTest.aDefaultRetentionIsRefusedBeforeAnythingIsWritten`.
