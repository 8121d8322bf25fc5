# A subfolder's name downloaded as an empty file

Found by an independent tester of buckets. Deleting it always got 503.

**Cause.** SeaweedFS answers `HEAD` for a folder in a versioned bucket.

**Fix.** An empty object that is also a folder counts only if a listing has its key.

**Cost.** None.

**Test.** `BucketListingTest.aNameThatTheServerCannotKeepIsRefusedAndAFolderIsNoObject`.
