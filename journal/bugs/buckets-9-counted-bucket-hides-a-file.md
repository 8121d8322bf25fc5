# A counted bucket confirmed a deletion and kept the file

Found by an independent tester of buckets. An older program had stored it in a reopened subject's first folder.

**Cause.** Apps' calls looked only in the present folder.

**Fix.** Below `fenced` a deletion covers all of the subject's folders, as the export does. At first lists and downloads did too, which [served erased files](hubs-1-counted-bucket-serves-restored-files.md).

**Cost.** More requests for reopened subjects.

**Test.** `BucketTest.aCountedBucketDeletesFromAnErasedFolderButNeverServesIt`.
