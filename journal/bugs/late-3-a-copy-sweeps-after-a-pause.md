# late-3: a copy sweeps an erasure that was requested after a pause

**Found** by reading, and then shown in manual time. Eight copies shared one fence log, and the store was paused before 100 erasures.
Seven copies confirmed nothing. The eighth, whose barrier replies were held back for 2 s, went on to confirm erasures.

**Cause.** A barrier's reply brings an operator's orders with its fences, so a copy learns of a pause no later than of an erasure that follows it.
But `Barrier.catchUp` takes the fences that the node's other copies have fetched, and not their orders. Any tick between that step and the copy's own reply can sweep.

**Effect.** Rows of an erased subject go sooner than the operator meant. They were hidden already, and no other row is touched. A node with one copy is not affected.
So neither is Python's `test_a_withdrawn_confirmation_dates_no_answer`, whose paused store has a node for each shard.

**Fix.** A saga sweeps only as far as its own replies have reached, which `Barrier.orderedThrough` gives to `Saga.limit`. A copy that has taken another's fences so waits for one reply of its own, whose round has just left.
The other way was for a copy to publish its orders to the node before it appends the fences. But it learns only by appending whether the reply is of its own history, so a foreign pause could have stuck.

**Test.** `SharedFencesTest.noCopySweepsAnErasureThatFollowsAPause` was expected to fail, and now passes.
