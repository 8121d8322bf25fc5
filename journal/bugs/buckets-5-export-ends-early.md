# An export from a versioned bucket ended early

Found by an independent tester of buckets. It had 15 of 60 files, and no error.

**Cause.** SeaweedFS ends `ListObjectsV2` after a page with delete markers. Its pages of versions can skip keys too, so neither will do alone.

**Fix.** On such a server, `FolderPages` cuts each page from both listings of the whole folder.

**Cost.** Each page there reads the whole folder. An export's pages grew to 1,000 keys to make up for that.

**Test.** `BucketListingTest.deletedObjectsCutNoListShort`.
