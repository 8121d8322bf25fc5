# counsel-12: a certificate gives false dates for held rows

**Found** by an independent tester of holds and proof. It said that PostgreSQL kept a held row for a few more seconds, and named no hold. Each fetch had another date, and was kept for good.

**Cause.** The agent reported the time of its next question as the rows' date.

**Fix.** `until` is the rule's own date, and `held` says that a hold keeps the rows beyond it. The authority notices a restore by the later of the two times.

**Test.** `KeptLedgerTest.heldRowsKeepTheirRulesDate`, and `AgreeingViewsTest.everyViewAgrees`.

**Cost.** None.
