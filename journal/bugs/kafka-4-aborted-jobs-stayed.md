# Python's workers never committed past aborted records

A poll's `next_offsets` came from the records that the consumer had handed out. Those of an aborted transaction are never among them. So when one ended a partition, the hub could not trim it, and every later erasure stayed partial until another job or the retention came.

The offsets now come from the consumer's positions, which pass such records. Only a position that moved during the poll is used, so that one from before a seek cannot pass over a record with no verdict.
`KafkaLibrariesCheck.aTransactionThatStallsFailsWholeAndAbortedJobsHoldNoErasureUp` failed without that, for Python alone.

The same test showed that librdkafka fails the transaction after a refused one, for a gap in its sequence numbers. It does so with no gate too, and the one after that passes.
