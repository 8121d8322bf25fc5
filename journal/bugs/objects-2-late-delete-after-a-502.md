# objects-2: after a 502, a late deletion took a reopened subject's new file

**Found by** an independent tester of S3 and Redis.

**How it showed.** A proxy answered one `DeleteObjects` with 502 while the server had it queued. The retry worked, the subject was reopened and stored the same name, and the first call then ran.

**Cause.** `S3Calls` took every HTTP error for the end of the call.

**Fix.** Only the server's own refusal ends a deletion: a status of 3xx, 4xx other than 408, 501, or 503 with `SlowDown`. Any other may still run, and so may a key that failed with `InternalError`.

**Test.** `FalteringBucketTest.onlyTheServersOwnRefusalShowsThatADeletionHasEnded`.

**Cost.** After such an error in a counted bucket, the subjects of that batch need `cenotaph attest` before they can be reopened.
