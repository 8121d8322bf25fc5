# A counted bucket served an erased file that a restore brought back

Found by an independent tester of the hubs. The subject had been reopened, and a hub listed the file and signed its download.

**Cause.** [An earlier fix](buckets-9-counted-bucket-hides-a-file.md) made apps' calls use all of a subject's folders. In an earlier folder, a restored file looks like one that an older program has just written.

**Fix.** Lists and downloads use only the present folder again. Deletions still cover every folder.

**Cost.** Apps cannot read through a hub what an older program writes to a reopened subject's first folder. A counted bucket's export still has every folder, restored files included, as in 0.4.0.

**Test.** `BucketTest.aCountedBucketDeletesFromAnErasedFolderButNeverServesIt`.
