# counsel-13: `first_completed_at` moves, vanishes or comes too early

**Found** by an independent tester of holds and proof. A restore, or a late store with kept rows, changed the date on later certificates, and `erasure.completed` came twice.

**Cause.** The date came from the latest end of any store's keeping, which is overwritten.

**Fix.** From level 7 each span of keeping is recorded, and is a gap in the search for the date. See [one state](../one-state.md).

**Test.** `AgreeingViewsTest.everyViewAgrees`.

**Cost.** None.
