# Steady merges starved a round in silence

**Found by** an independent tester of Iceberg.

**How it showed.** With a position delete every few seconds, a round ended with all erased rows still in `main`, and no fault.

**Cause.** A copy is thrown away if its original has a newer delete. After five passes the round went on regardless.

**Fix.** The round now stays in its rewrite, reports a fault with the way on, and keeps trying. It still cannot win while the deletes go on. Mapping newer deletes onto the copy would, but one slip there revives a deleted row.

**Test.** `CopiesTest.aRoundThatDeletesKeepOvertakingSaysSoAndLeavesNoCopies`.

**Cost.** The fault holds up the store's other erasures too.
