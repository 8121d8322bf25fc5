# A restarted hub forgot files that it still had to delete

**Found by** an independent tester of Iceberg.

**How it showed.** An erasure settled while its row's file waited for another table to let go of it.

**Cause.** The debt was a flag in memory, which a new hub set only for a finished round.

**Fix.** After every first count, at any stage, `Tidy` reads the lists in the storage. Nothing is clean until it has found nothing owed.

**Test.** `UncountedTest.aHubThatStartsInAWaitKnowsOfFilesThatAreStillToBeDeleted`.

**Cost.** One more reading of the manifests when a hub starts in mid-round.
