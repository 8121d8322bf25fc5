# runbook-8: drains that ended together stopped acknowledgements

**Found by** an independent tester of the operator's tools.

**How it showed.** Two of three nodes were drained at once, and their moves ended within a second. Every later erasure got 503.

**Cause.** Both fell silent with their last copies, and `node drain --wait` stopped them before the hand-over of the roll.

**Fix.** [The process witnesses, whatever copies it has](../the-process-witnesses.md), which also gives the cost.

**Test.** `WitnessTest.aNodeGoesOnWitnessingAfterItsLastCopyHasLeft`, and the model with `MOVES`.
