# counsel-18: a request that joins a later one leaves its month

**Found** by an independent tester of holds and proof. Another token's later request was approved first, and the report and the certificate then had only the later time.

**Cause.** `RequestLedger.join` took the earlier due date, and not the earlier time of request.

**Fix.** From level 7 it takes both, and the report counts the erasure in that month.

**Test.** `BrakesTest.anErasureDatesFromTheEarliestRequestThatItAnswers`.

**Cost.** None.
