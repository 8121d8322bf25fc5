# A round deletes files of a state that moved unseen (open)

**Found by** a review of the fault model's exceptions.

**How it shows.** The table's metadata leaves its folder, and the catalog is restored before any hub sees that. A round then deletes files that the newer state shares.

**Cause.** Nothing that a hub can read points to that user of the files. [The only rule that helps](../iceberg-history.md#what-has-no-fix-here) ends unattended erasure.

**Test.** `OtherStatesTest.aMoveThatNoHubSawKeepsTheFilesThatItShares` is expected to fail.
