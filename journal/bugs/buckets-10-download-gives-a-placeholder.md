# A download's URL gave a placeholder

Found by an independent tester of buckets. The file was deleted and reserved again within the URL's minute.

**Cause.** The URL named only the key.

**Fix.** It names the version, and the answer has an `If-Match` header to send. Exports skip placeholders too.

**Still open** without versioning, for a client that sends no header. S3 takes no condition in a query, and signing the header would break every link that a browser follows.

**Cost.** None.

**Test.** `BucketTest.aDownloadNeverGivesALaterPlaceholder`.
