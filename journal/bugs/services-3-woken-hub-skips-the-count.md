# A woken hub let a library delete live rows

Found by an independent tester of hubs and services. A hub that had been paused during a reopening accepted writes that then deleted the customer's rows.

**Cause.** It chose whom to count by its fences before the barrier.

**Fix.** That of [services-1](services-1-library-write-deletes-live-rows.md). The verdict is marked on the gate's loop, after the barrier.

**Cost.** None beyond that fix's.

**Test.** `ReopenedSubjectsTest.inAWeakerStoreOnlyAWriterThatSparesRowsMayWrite`.
