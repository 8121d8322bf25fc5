# screens-3: a held request is called waiting

**Found** by an independent tester of the console. With the brakes on, the tile, the filter and the report left it out of the held ones, though a file's results called it held.

**Cause.** Five views each asked only whether the request was in a batch.

**Fix.** All ask `ErasureState`, for which a hold comes first. See [one state](../one-state.md).

**Test.** `ConsoleBrakesTest.aHeldRequestInABatchIsCalledHeldAndItsApprovalIsCheckedAgain`.

**Cost.** None.
