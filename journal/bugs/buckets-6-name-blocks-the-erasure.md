# A name with U+FFFE blocked its owner's erasure

Found by an independent tester of buckets. The sweep deleted another key, for ever.

**Cause.** XML cannot carry it, and the listing of versions had U+FFFD in its place.

**Fix.** New names may not have it. Older keys come from `ListObjectsV2`, and are deleted one by one.

**Cost.** Such a key under a delete marker still needs the server's own tools, and the erasure says so.

**Test.** `BucketListingTest.objectsThatOneListingHidesAreSweptAndThoseThatBothHideFailTheSweep`.
