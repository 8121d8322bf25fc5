# A restore made erased rows live after an answer of `new`

Found by an independent tester of the libraries and services' restores. A backup from before the erasure was restored, and the hub raised the guard over its rows.

**Cause.** The answer was kept for good.

**Fix.** From level 5, the hub asks the authority before it keeps rows. Only the incarnation that had the store at the answer gets leave, until it has confirmed. Dropping the answer from the directives would not do, since a new incarnation can sweep before a barrier brings them.

**Cost.** After such a restore, or a change of hubs just after the answer, the operator is asked again.

**Test.** `TestimonyTest.anAnswerOfNewHoldsForOneIncarnationAndOneUse` and `ServiceTest.joiningNeverDeletesAReopenedSubjectsRowsUnasked`.
