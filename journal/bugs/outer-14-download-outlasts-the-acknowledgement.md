# A download's URL worked after the acknowledgement

It was a caveat in the manual. The URL lasted until the sweep, or a minute at most.

**Cause.** The URL led to the S3 server, which cannot withdraw one.

**Fix.** The URL leads to a hub, which passes the gate at each use and carries the bytes. It names the object's generation and ETag, under a key that every hub derives from the bucket's secret.

**Cost.** The bytes pass through a hub, which carries 36 downloads at once. A downloader must reach the hub and trust its certificate, so browsers need a proxy and `download_base`.

**What failed.** Two designs were rejected on paper. A redirect to S3 leaves a URL that still works, and many clients follow none. Making the acknowledgement wait for recent URLs needs a commit for each download.

**Tests.** `BucketsTest.anEarlierDownloadsUrlEndsWithTheAcknowledgement` was the expected failure. The next case there and `DownloadLinkTest` cover the new URL.
