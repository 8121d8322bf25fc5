# counsel-1: a hold is accepted, and its kept rows are deleted on their date

**Found** by an independent tester of holds and proof. Ann's erasure listed Bob's kept payment, which mentions her. A hold on Ann was accepted, and the row went on its date. So did a held subject's own account, which stayed only for another subject's kept order.

**Cause.** `Retention` asked only about the owners of the row that has the rule.

**Fix.** A row waits for the answer about every erasure that it names, and a row that others kept waits for its own. See [the rule](../leave-before-acting.md).

**Test.** `KeptLedgerTest.anotherSubjectsRowStaysForTheHoldOfOneThatItMentions` and `aHeldUserStaysThoughTheRowsThatKeptItHaveGone`.

**Cost.** One more function call for each erased row of a table that kept rows refer to.
