# journeys-1: a crash during a rebalance kept the whole cluster down

**Found by** an independent tester who recorded a history of the core.

**How it showed.** Every process was killed while a node that kept other shards was deleting a moved copy. All started again, and nothing was served 75 s later.

**Cause.** A node vouched only if all its started copies called. The deleted copy could not, and its deletion could not be reported until the authority served.

**Fix.** [The process witnesses, whatever copies it has](../the-process-witnesses.md), which also gives the cost.

**Test.** `DeparturesTest.aNodeVouchesWhateverCopiesItRuns`.
