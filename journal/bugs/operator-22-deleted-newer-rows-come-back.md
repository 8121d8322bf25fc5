# operator-22: rows that `delete-newer-rows` removed come back

**Found by** an independent tester of the operator's tools.

**How it showed.** A total loss forgot a reopening, and the operator had the newer rows deleted. They stayed in scrubbed backups, under a certificate that said purged. After a reopening and a restore they were served.

**Cause.** The order is a directive, which ends with its sweep. Purges, scrubs and replays go by the tombstone, which is below those rows. The next reopening makes their generation the live one.

**Fix.** None yet, and none was built. These were weighed.

| Option | What stands in its way |
|---|---|
| Keep the order for good, and let `Tombstones.cover` read it | After a reopening, the dead rows and the live ones have one generation. |
| Refuse to reopen such a subject | The bytes would stay in the backups, and a customer could not return. |
| Append one reopening and one erasure with the order | It covers one forgotten reopening, and not two. |
| **Append as many pairs as reach above the rows** | This is the one to build. A sweep must report the highest generation that it found, which a few counts can bisect. The pairs must reach a store together, or it shows the rows between them. They must not pass for a real reopening in webhooks, certificates and hosted stores. A planted generation may be too high to reach. |

Until then, a reopening and a second erasure remove such rows for good. The tester's control showed that.

**Test.** `NewerRowsTest.aRowThatWasDeletedByOrderStaysGoneThroughAReopeningAndARestore`, which is expected to fail.
