# A Redis key that was written under a tombstone outlived the reopening

Found by an independent tester of recent fixes. [The fix for wires-2](wires-2-unstamped-keys-of-a-reopened-subject.md) caused it, and wrongly called it unavoidable. A plain client's stale key was exported and kept, even from a snapshot after the patrol had removed it.

**Fix.** A reopening marks the subject too, until `ReopeningSweep` has made one more pass. Sweeping before the fence is installed was rejected, since every app's barrier would wait for a whole pass.

**Cost.** A pass for each batch of reopenings, in turns of 100 ms for which new fences wait. It also takes what a plain client writes for that subject meanwhile. It reports no lapse.

That pass now [keeps what it finds, and asks](hunches-20-reopened-subjects-redis-key-is-deleted.md).

**Test.** `OtherClientsTest.aKeyThatIsThereWhenTheReopeningArrivesIsKeptUntilItIsCalledNew`.
