# guards-4: the erasure after a blocked one gets 503 at once

**Found by** an independent tester of the fixes to the services' libraries. It is what the fix of guards-1 has left.

**How it showed.** Ann's erasure got 503 for her open transaction. Bob's then got 503 in 0.1 s, and a third got 202.

**Cause.** `GuardWaits.watch` takes the service for down until a later guard is on record as out of order.

**Still open.** A report of a blocked guard should show that the service is up.

**Test.** It has none yet.
