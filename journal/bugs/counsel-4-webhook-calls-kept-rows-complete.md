# counsel-4: a webhook calls an erasure with kept rows complete

**Found** by an independent tester of holds and proof. After a store was added, the endpoint got `erasures.complete_again` while a service kept the subject's row.

**Cause.** `Reversals` looked only for weaker stores.

**Fix.** It asks `ErasureState`. See [one state](../one-state.md).

**Test.** `AgreeingViewsTest.everyViewAgrees`.

**Cost.** None.
