# Lists needed a right that keys made for 0.4.0 may lack

Suspected by an independent tester of the hubs. The [fix for short exports](buckets-5-export-ends-early.md) began to call `GetBucketVersioning`.

**Fix.** After a 403 the bucket is taken to have versions.

**Cost.** Such a bucket gets the slower listing.

**Test.** `ConditionProbeTest.aListNeedsNoRightToReadTheVersioning`.
