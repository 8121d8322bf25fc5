# counsel-14: `recheck` says zero of a late row in a kept table

**Found** by an independent tester of holds and proof. A job wrote a ledger row behind the gate. `recheck` printed 0, and the erasure turned settled with no lapse.

**Cause.** A recheck left kept rows out, and the authority added the number that it remembered. It took any rise without a record.

**Fix.** A recheck counts them. More than a standing confirmation lists are a lapse, unless a restore brought them. See [one state](../one-state.md).

**Test.** `AgreeingViewsTest.everyViewAgrees` and `aRecheckThatCountsOtherKeptRowsHasThemListedAgain`.

**Cost.** None.
