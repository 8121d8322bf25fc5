# Objects that listings hide survived a complete erasure

Found by an independent tester of buckets. `photo` beside `photo/thumb`, and anything under `.uploads/` or `NAME.versions/`, could still be read.

**Cause.** SeaweedFS leaves them out of listings of versions, and the last two out of every listing.

**Fix.** The sweep removes the subject's folders from the inside out, which also removes `photo`. SeaweedFS removes only an empty folder, so one that stays holds something.
The erasure then stays partial, and says so. Listing the hidden folder by its own name, and deleting the subject's folder whole, were both tried and do nothing.

An export now asks for `.uploads/` in the subject's folder by name, and fails if it is there.

**Still open.** Lists and exports omit objects under `NAME.versions/` or a deeper `.uploads/`. Both listings were tried with several prefixes, delimiters and page sizes, and none shows such a folder. Only a `HEAD` of its exact name does, and a hub cannot guess `NAME`.

**Cost.** They must be removed with SeaweedFS's own tools.

**Test.** `BucketListingTest.objectsThatOneListingHidesAreSweptAndThoseThatBothHideFailTheSweep`, `anExportFailsOnAFolderThatTheServerWillNotList`, and `anExportHasObjectsThatNoListingShows` for what is open.
