# A download's URL gave a placeholder

Found by an independent tester of buckets. The file was deleted and reserved again within the URL's minute.

**Cause.** The URL named only the key.

**Fix.** [A hub now carries each download](outer-14-download-outlasts-the-acknowledgement.md), and compares the object's ETag with the URL's. Exports skip placeholders too.

**What failed.** A first fix gave the app an `If-Match` header to send, which a browser cannot do.

**Test.** `BucketTest.aDownloadNeverGivesALaterPlaceholder`.
