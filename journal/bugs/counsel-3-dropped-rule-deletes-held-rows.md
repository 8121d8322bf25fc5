# counsel-3: an attach that drops a `keep` deletes held rows

**Found** by an independent tester of holds and proof. The rule was taken out of the file, and a held row was gone within seconds.

**Cause.** Only a rule asks about holds, and `attach` had no objection.

**Fix.** `KeepCheck` refuses while the table, or one that it refers to, has rows of an erasure that keeps any. It says to shorten the rule first. See [the rule](../leave-before-acting.md).

**Test.** `KeptLedgerTest.aRuleIsNotDroppedWhileItKeepsRows`.

**Cost.** Such an attach reads those tables once.
