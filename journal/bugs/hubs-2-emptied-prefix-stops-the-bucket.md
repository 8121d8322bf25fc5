# A prefix that erasures had emptied stopped its bucket

Found by an independent tester of the hubs. The bucket had other objects, and after a hub's restart every upload and erasure failed.

**Cause.** The [check for a mistyped prefix](bucket-with-a-wrong-prefix.md) knew only in memory that the prefix had had folders.

**Fix.** A hub that has listed or swept a subject's folder leaves `.cenotaph-prefix` under the prefix at its next check of the store. Every hub accepts a prefix with that marker. It lies in the bucket so that it vouches for no other prefix or bucket when the store's file changes.

**Cost.** One object of 37 random bytes. None is written under a default retention, and a failed write is tried again after a minute and stops nothing. An empty prefix with no marker, such as one that 0.4.0 emptied, still needs `prefix_is_right` in a shared bucket.

**Tests.** `BucketPrefixTest.aPrefixThatErasuresEmptiedStillWorksAfterARestart` and `aCountedBucketRemembersAFolderThatOnlyItsSweepSaw`.
