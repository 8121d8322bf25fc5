# late-3: a copy sweeps an erasure that was requested after a pause

**Found** by reading, and then shown in manual time. Eight copies shared one fence log, and the store was paused before 100 erasures.
Seven copies confirmed nothing. The eighth, whose barrier replies were held back for 2 s, went on to confirm erasures.

**Cause.** A barrier's reply brings an operator's orders with its fences, so a copy learns of a pause no later than of an erasure that follows it.
But `Barrier.catchUp` takes the fences that the node's other copies have fetched, and not their orders. Any tick between that step and the copy's own reply can sweep.

**Effect.** Rows of an erased subject go sooner than the operator meant. They were hidden already, and no other row is touched. A node with one copy is not affected.
So neither is Python's `test_a_withdrawn_confirmation_dates_no_answer`, whose paused store has a node for each shard.

**Why it is open.** Either fix changes the barrier or the saga, so it needs the simulation and its mutants. Neither was tried.
A copy could publish its orders to the node before it appends the fences, and `catchUp` could take both. Or a saga could sweep only as far as its own replies have reached, through the horizon that `Saga.limit` gives a hub's stores.

**Test.** `SharedFencesTest.noCopySweepsAnErasureThatFollowsAPause` is expected to fail.
