# objects-11: an export omits another program's folder `NAME.versions` in SeaweedFS

**Found by** a review of the documented limits, and still open.

**How it shows.** Another program has stored `ann/deed.versions/1` beside `ann/scan`. Ann's export ends well with only the second. Her erasure stays partial until the folder is removed.

**Cause.** Both kinds of listing take such a folder for an object's versions, and skip it. Its files can be listed only by someone who knows its name.

**Options, worked through and not built.** A listing of one key says that it is truncated if a hidden entry follows. That finds only a folder that sorts last, and a deleted object's folder looks the same. Refusing every export from SeaweedFS unless only hubs have written there would stop all buckets that join with data.

**Test.** `BucketListingTest.whatAnExportCannotSeeStillFailsTheSweep` has the check, which is expected to fail.
