# Python's workers never committed past aborted records

A poll's `next_offsets` came from the records that the consumer had handed out. Those of an aborted transaction are never among them. So when one ended a partition, the hub could not trim it, and every later erasure stayed partial until another job or the retention came.

The offsets now come from the consumer's positions, which pass such records.
`KafkaLibrariesCheck.aTransactionThatStallsFailsWholeAndAbortedJobsHoldNoErasureUp` failed without that, for Python alone.

The first fix used only a position that was there before the poll and had moved, for fear of one from before a seek. That left a worker stuck whenever one poll both got the partition and read to its end, which failed the test once on a busy machine. It also lost a move made by a poll that raised.
The fear was unfounded: librdkafka 2.13.2 forgets the position at a seek, also while paused, and at a new assignment. So every poll now gives every position that there is, even an idle poll. The test's worker makes its first poll last from before the assignment to the partition's end. With the first fix it then fails as it did that once.

The same test showed that librdkafka fails the transaction after a refused one, for a gap in its sequence numbers. It does so with no gate too, and the one after that passes.

## KafkaJS

KafkaJS 2.2.4 resolves a batch of aborted records or markers alone without calling `eachBatch`, and commits it only if a threshold or an interval is set. So a worker that has caught up stays before such records until the next job.
The library sees neither that batch nor the settings, so the manual's example sets `autoCommitThreshold: 1`. The test now also aborts a job once the worker has caught up, which fails without that setting.
