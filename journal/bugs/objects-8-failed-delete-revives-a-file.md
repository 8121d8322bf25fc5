# objects-8: a deletion that failed for one version brought back a replaced file

**Found by** an independent tester of S3 and Redis.

**How it showed.** `DeleteObjects` failed for an older version alone. Downloads then gave that version, and the error blamed the hubs' rights.

**Cause.** All versions went in one request, whose keys each fail by themselves.

**Fix.** The newest version [goes only once it is the last](objects-4-delete-confirms-and-leaves-the-file.md), which costs one more round.

**Test.** `FalteringBucketTest.theNewestVersionStaysWhileAnOlderOneCannotBeDeleted`.
