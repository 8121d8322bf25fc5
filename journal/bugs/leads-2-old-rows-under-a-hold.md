# `reopened-rows old` passed holds and brakes

Found by an independent tester of earlier leads. One operator deleted a live subject's rows under a legal hold.

**Cause.** The order consulted neither.

**Fix.** From level 5, `ReopenedRows` refuses it under a hold and before holds are confirmed. Under the brakes the first answer is only noted, and must be repeated after the grace period, by a second person if approvals are on.

**Cost.** With approvals on, it always takes two people, whatever the hourly limit.

**Test.** `TestimonyTest.rowsAreCalledOldOnlyPastTheHoldsAndBothBrakes`.
