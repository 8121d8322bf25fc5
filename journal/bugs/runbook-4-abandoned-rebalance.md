# runbook-4: an abandoned rebalance stopped acknowledgements

**Found by** an independent tester of the operator's tools.

**How it showed.** Three nodes joined a store of one, and the rebalance was abandoned. Every later erasure got 503, with all nodes ready.

**Cause.** The three had become electors, and all fell silent when their copies were deleted. Too few were left to witness that.

**Fix.** [The process witnesses, whatever copies it has](../the-process-witnesses.md), which also gives the cost.

**Test.** `WitnessTest.aNodeGoesOnWitnessingAfterItsLastCopyHasLeft`, and the model with `MOVES`.
