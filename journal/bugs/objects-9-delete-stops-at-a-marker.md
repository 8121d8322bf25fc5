# objects-9: `deletes` confirmed with versions left behind a delete marker

**Found by** an independent tester of S3 and Redis.

**How it showed.** A name had 1,000 versions above a delete marker and five below. The call got 200, and the marker and the five stayed.

**Cause.** After one page the deletion went by `HeadObject`, which answers 404 at a marker.

**Fix.** It [lists again until no version is left](objects-4-delete-confirms-and-leaves-the-file.md), at one listing for each round.

**Test.** `FalteringBucketTest.aDeletionGoesOnPastADeleteMarker`.
