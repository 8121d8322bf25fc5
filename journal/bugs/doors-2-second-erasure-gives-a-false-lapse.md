# A second erasure could give the first a false lapse

Found by an independent tester of recent fixes. Under the second tombstone, a plain client's Redis keys counted as generation 1 again.

**Fix.** They have the generation that the standing tombstone ended.

**Test.** `FenceTest.aKeyThatAnotherClientWroteAfterAReopeningIsNotTakenForAnErasedOne`.
