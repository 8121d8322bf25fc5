# receipts-6: a recreated topic's receipt outlives retention

**Found by** an independent tester of the fixes to Kafka. No release has it.

**How it showed.** A worker with `auto.offset.reset=latest` outlived its topic, and skipped a record of the new one. Later records were not trimmed even after that one had left.

**Cause.** `Receipt.moved` keeps a first mark that lies beyond the new place, and the hub compares it until the log's start has passed it.

**Still open.** Such a mark could give way to a jump from the log's start. But a group that began with bare commits and then seeks back looks the same, and would wrongly be said to have skipped records.

**Test.** It has none yet.
