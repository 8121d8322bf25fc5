# objects-10: a throttled upload was told that its name was bad

**Found by** an independent tester of S3 and Redis.

**How it showed.** One `PutObject` got `SlowDown` for a name of 300 bytes, and the app got 400.

**Cause.** Any HTTP error for a name of over 246 bytes was blamed on the name.

**Fix.** The name is blamed only if the server says `KeyTooLongError`, or has real folders of versions. Versioned SeaweedFS answers only `InternalError`, but leaves such a folder, which the hub now removes.

The same mistake was in `ConditionProbe`, which took any error as proof that the server refuses a URL without its `If-Match`. It now needs a refusal.

**Test.** `FalteringBucketTest.throttlingIsNotBlamedOnALongName`.

**Cost.** One more request when such an upload fails.
