# Reads of a bucket failed at the first throttling

**Found by** a reviewer of the S3 connector, by reading.

**How it showed.** One answer of 503, which S3 documents as passing, failed a read, a list or a whole export.

**Cause.** `S3Calls` sent no request twice, because a second copy of a placeholder could land after a sweep. That reason holds only for changes.

**Fix.** Reads go through a second client, which asks up to five times after 429, 500, 502, 503 or 504, within the call's 8 s. Changes are still sent once.

**Test.** `BusyBucketTest.aReadRidesOutThrottling`.

**Cost.** A server that always answers so gets five requests for each read, until the library's own budget of retries is used up.
