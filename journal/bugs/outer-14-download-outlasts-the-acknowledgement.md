# A download's URL works after the acknowledgement

It was a caveat in the manual, and is open. The URL lasts until the sweep, or a minute at most.

S3 cannot withdraw one signed URL. The hubs would have to carry the bytes, or each acknowledgement would have to wait for the bucket's sweep or a minute. Neither was built.

**Test.** `BucketsTest.anEarlierDownloadsUrlEndsWithTheAcknowledgement` is expected to fail.
