# The buckets' tests failed by chance on a new SeaweedFS server

## Found by

The project's CI, once. A run of every earlier tester's script then showed it six times.

## How it showed

`PutObject got no answer within 8 s`, or a 500 from the server itself.

## Cause

SeaweedFS 4.18 makes one volume, and then no other until about 15 s after its start. Its log says "wait for volume servers to join back". Each bucket needs volumes of its own, so the first write to a second bucket waits, and parallel ones can fail. That log was read for one script. The failure in CI left none, so there the cause is only likely.

## Fix

`TestS3` waits until it has written to two buckets. The product was right to answer 503.

## Cost

Each of two test classes starts up to 15 s later.

## Wrong guesses

The failure had been put down to load. A fast machine meets it more often, since the test begins sooner.

## Test

`BucketTest` and `BucketsTest`, unchanged.
