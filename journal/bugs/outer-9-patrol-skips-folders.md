# The patrol missed folders on SeaweedFS

It was a caveat in the manual, and a test showed it. SeaweedFS walks `a/` before `a-1/`, but drops keys that sort before the page's marker. So a page that ended in `a/` hid `a-1/` on every pass.

**Fix.** `FolderWalk` lists those folders apart. Counting every erased subject instead was rejected, since each listing walks all folders on that server.

**Cost.** One or two more requests for each page.

**Test.** `BucketListingTest.thePatrolSeesFoldersWhoseNamesBeginOthers`.
