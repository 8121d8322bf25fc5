# A download's URL works after the acknowledgement

It was a caveat in the manual, and is open. The URL lasts until the sweep, or a minute at most.

S3 cannot withdraw one signed URL. The hubs would have to carry the bytes, or record each URL, so that its subject's acknowledgement waits for the sweep. Both remain to be tried.

**Test.** `BucketsTest.anEarlierDownloadsUrlEndsWithTheAcknowledgement` is expected to fail.
