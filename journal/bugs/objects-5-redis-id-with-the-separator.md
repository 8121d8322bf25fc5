# objects-5: a Redis subject whose id has the separator kept its older keys

**Found by** an independent tester of S3 and Redis.

**How it showed.** An older app had stored `user:shop:7:email`. The export of `shop:7` was empty, and its erasure was complete with the key left.

**Cause.** The pattern ends an id at the first separator, so that key is the subject `shop`'s. Nothing looked at the other spelling.

**Fix.** For an id that the library encodes, the count and the export also look for keys with the plain spelling that the library did not write, and fail on one. Deleting it would be a guess, since it may really be `shop`'s. `ids_are_encoded` says so, as in a bucket.

**Test.** `OtherClientsTest.aKeyWithAnUnencodedIdFailsTheCountAndTheExport`.

**Cost.** No further pass. Sweeps and exports of such ids get more names from `SCAN`. The patrol does not look for the plain spelling, so an erasure that is already complete needs a recheck.
