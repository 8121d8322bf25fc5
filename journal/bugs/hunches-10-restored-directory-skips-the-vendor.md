# hunches-10: a restore of the directory skips the vendor

**Found** by an independent tester who followed up earlier leads. The hubs could not reach the directory for 30 s, while its app took an address. A restore lost that time, and the erasure settled with the vendor unasked.

**Cause.** A restore shows only by the count in the directory's mark, which stands still while no hub reaches it.

**Fix.** From level 7, any outage that a hub reports doubts the directory's "no address", as a restore does. Doubting every gap between marks was rejected: each restart of the cluster would have needed an operator, though the gate admits no write then.

**Test.** `DirectoryTest.aDirectoryThatWasOutOfReachIsDoubtedUntilItIsAddedAgain`.

**Cost.** After an outage of two seconds or more, erasures with no address wait for `store add --directory`. A quicker failover that loses writes is still unnoticed.
