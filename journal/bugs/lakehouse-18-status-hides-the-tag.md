# lakehouse-18: the status hides the tag that holds an erasure up

**Found** by an independent tester of Iceberg. The commands said only that the verifier had found rows.

**Cause.** They printed what a store waits for only if it had no error.

**Fix.** `InspectionText.whyPending` gives both.

**Test.** `InspectionTextTest`.

**Cost.** None.
