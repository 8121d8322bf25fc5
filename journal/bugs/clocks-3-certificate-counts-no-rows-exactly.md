# clocks-3: a certificate signed a wrong count as exact

**Found by** an independent tester who recorded a history of the core.

**How it showed.** A node was frozen while rows were written and erased, and then got its 21 shards back. Five certificates said that exactly 0 rows were removed, where there had been 5. One member's fast clock did the same with fewer shards.

**Cause.** The count of the copy that has led since before the erasure stands. Its takeover was looked up among the store's last 16, and one that had dropped out passed for none. Its time was then compared with the erasure's, from another member's clock.

**Fix.** From feature level 7, each shard keeps the fence position of its last takeover, and positions are compared. If a takeover may be from before that level, no copy is taken to have led, so a count is exact only if the copies agree.

**Test.** `MoveLedgerTest.aCopyThatTookOverAfterAnErasureHasNotLedItWhateverTheClocksSay`.

**Cost.** One number for each shard. Certificates of earlier confirmations stay as they were.
