# hunches-14: a short prefix completed an erasure and deleted nothing

**Found by** an independent tester who ran the project's own leads. [The earlier fix](bucket-with-a-wrong-prefix.md) had named it as its limit.

**How it showed.** The prefix was empty, and `users/` sorted after 42 folders of plain files. The erasure was complete, and `users/cus-1042/passport.pdf` was still there.

**Cause.** `PrefixCheck` looked into 40 folders, and took "none of those holds a folder" for "none does".

**Fix.** The sample and its ordering by odd names are deleted. `PrefixSurvey` walks every key under the prefix, ten pages at a time, and nothing is swept or counted as zero until one walk has ended. It then takes a step a minute, so it also meets folders that come later.

| Option | Why not |
|---|---|
| Any unsampled folder needs `prefix_is_right` | Every bucket would stop at its 41st subject, even one that only hubs have written. |
| Settle the prefix once, at `store add` | An empty bucket proves nothing, and a hub's file can change. |
| One whole walk in each hub | Every restart would hold a large bucket's erasures up again. |
| **A whole walk, and a marker in the bucket after a long one** | Chosen. A hub that finds `.cenotaph-flat` does not wait for its own walk. A walk that meets a folder of folders deletes the marker, and stops trusting it at once. |

**Test.** `BucketPrefixTest.manyFoldersOfFilesNeedNoWordUnlessOneHoldsFolders` now has folders whose names give no hint. `BusyBucketTest` covers a walk of several steps, and a restart.

**Cost.** A bucket of over 10,000 objects needs several attempts before its first erasure, or `prefix_is_right`. That includes the first erasure after the upgrade. In such a bucket, a folder of subjects that appears after the first walk is met only when the slow walk reaches it, at 10,000 objects a minute.
