# An interrupted Java poll lost jobs

An independent tester of Kafka found it. A worker with `group.protocol=consumer` was interrupted at the gate, and committed as it closed. Three of four partitions' jobs were never shown.

**Cause.** In that protocol a seek throws while the thread's flag is set, so going back ended after one partition.

**Fix.** The gate seeks with the flag cleared, tries every partition, and fails later polls until it has gone back. It is part of [the gate's own account](../kafka-receipts.md).

**Test.** `KafkaAccountTest.anInterruptedPollGoesBackInEveryPartition` shows it.
