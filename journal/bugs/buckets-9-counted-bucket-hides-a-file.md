# A counted bucket confirmed a deletion and kept the file

Found by an independent tester of buckets. An older program had stored it in a reopened subject's first folder.

**Cause.** Apps' calls looked only in the present folder.

**Fix.** Below `fenced` they use all of the subject's folders, as the export does.

**Cost.** More requests for reopened subjects.

**Test.** `BucketTest.aCountedBucketServesAReopenedSubjectsFirstFolderToo`.
