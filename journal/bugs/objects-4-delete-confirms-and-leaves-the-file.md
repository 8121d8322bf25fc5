# objects-4: `deletes` answered 200 and left the file

**Found by** an independent tester of S3 and Redis.

**How it showed.** With ten or more drops a second of SeaweedFS's link to its filer, up to 23 of 104 confirmed deletions left the file.

**Cause.** The deletion ended on one listing of versions and one 404, and [both can fail silently](objects-3-dropped-link-shortens-an-export.md).

**Fix.** `ObjectDeletion` works in rounds. Each deletes the older versions, or the newest if it is the last. It ends only when no version is listed, the object's real folder of versions has no file, and the object is surely absent. An empty folder of versions is removed, since the server goes on listing the object from it.

**Test.** `FalteringBucketTest.aDeletionIsNotConfirmedByCallsThatFailSilently`.

**Cost.** A deletion takes seven requests in place of three, and two more if there are older versions.
