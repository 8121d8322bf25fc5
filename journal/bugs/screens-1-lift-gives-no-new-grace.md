# screens-1: lifting a hold gives no new grace period

**Found** by an independent tester of the console. A held request still waited for its approval when the hold was lifted, and the subject was erased 2 s later.

**Cause.** Only a request that had left its batch got a new period.

**Fix.** From level 7 the lift notes the period's end in the request. When its batch starts, the request waits out the rest in a batch of its own, with the approval that it has. Moving it at the lift would have taken it out of its file's approval.

**Test.** `BrakesTest.aRequestThatIsStillInItsBatchGetsANewGracePeriodToo`, and `ConsoleBrakesTest`.

**Cost.** None.
