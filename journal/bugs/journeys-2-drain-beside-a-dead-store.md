# journeys-2: a drain beside a dead store stopped every erasure

**Found by** an independent tester who recorded a history of the core.

**How it showed.** One of two stores was down, and a node of the other was drained. 13 of 13 erasures then got 503.

**Cause.** The hand-over of the roll needed the drained node itself, whose witness had stopped with its last copy.

**Fix.** [The process witnesses, whatever copies it has](../the-process-witnesses.md), which also gives the cost.

**Test.** `WitnessTest.aNodeGoesOnWitnessingAfterItsLastCopyHasLeft`, and the model with `MOVES`.
