# A disk that goes back with its spool raises no alert

This bug is open. A review of the manual's caveats listed it, and [known-15](known-15-disk-put-back-a-moment.md) has its history.

A witness in the authority's memory was reasoned about and not built. A barrier comes before its writes are synced, so the authority could learn only that a round had begun.
A crash before the sync looks the same, and would raise a false alert. To tell it after the sync adds a round trip to every write, and stops a node with a lease while the authority is away.
To tell it with the next barrier narrows the second on a busy shard, and still misses the last round.

`DiskIdentityTest.aSpoolThatGoesBackWithItsLogIsNotNoticedWithNoWriterToTell` is expected to fail.
