# A wrong lift let a vendor erase the held person at once

Found by an independent tester of recent fixes. A held customer shared an address with an erased device, whose vendor call waited. The hold was lifted by mistake under a grace period of a day, and the vendor erased her within 35 s.

**Cause.** The call waited only for holds in force.

**Fix.** A subject who has had a hold also stops the call for the grace period after its end, and for as long as a request of theirs waits. This needs feature level 5.

**Cost.** The other subject's erasure stays partial for that long.

**Test.** `TestimonyTest.aHoldOnASharerCountsForAGracePeriodAfterItsEnd`, which was seen to fail without the fix.
