# counsel-17: `erasure.retained` is dated before the answer

**Found** by an independent tester of holds and proof. A service answered 20 s late, and the message had the time of the request.

**Cause.** It took the latest time at which a store verified zero, which one that keeps rows never has.

**Fix.** It is no earlier than the first answer.

**Test.** `AgreeingViewsTest.everyViewAgrees`.

**Cost.** None.
