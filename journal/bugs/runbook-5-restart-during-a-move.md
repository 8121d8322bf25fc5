# runbook-5: a restart during a move never served

**Found by** an independent tester of the operator's tools.

**How it showed.** Every process was killed while one of two nodes was deleting a moved copy. Nothing was served until `hold confirm`.

**Cause.** It is [journeys-1](journeys-1-restart-during-a-rebalance.md), found separately.

**Fix.** [The process witnesses, whatever copies it has](../the-process-witnesses.md), which also gives the cost.

**Test.** `DeparturesTest.aNodeVouchesWhateverCopiesItRuns`.
