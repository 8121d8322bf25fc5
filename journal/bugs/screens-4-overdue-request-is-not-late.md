# screens-4: an overdue request never counts as late

**Found** by an independent tester of the console. The list called an unapproved request overdue, and the signed report counted it only as waiting.

**Cause.** The report judged the dates of erasures alone.

**Fix.** Any request that was unanswered at its date is late. See [one state](../one-state.md).

**Test.** `AgreeingViewsTest.aRequestThatWaitsPastItsDueDateIsLateForGood`.

**Cost.** None.
