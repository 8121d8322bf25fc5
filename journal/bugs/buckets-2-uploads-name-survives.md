# A file named `.uploads.json` survived a complete erasure

Found by an independent tester of buckets. It was uploaded through a hub into a versioned bucket.

**Cause.** SeaweedFS leaves such names out of listings of versions.

**Fix.** A new name may not begin so. The sweep also removes what only `ListObjectsV2` shows.

**Cost.** Those names get 400.

**Test.** `BucketListingTest.objectsThatOneListingHidesAreSweptAndThoseThatBothHideFailTheSweep`.
