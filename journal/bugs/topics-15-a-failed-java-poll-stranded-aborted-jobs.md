# A failed Java poll stranded aborted jobs

An independent tester of Kafka found it. A poll passed an aborted job and then failed at the gate. No later poll gave that offset, so an erasure stayed partial.

**Cause.** The partition's next offset was lost with the exception.

**Fix.** A poll gives every partition that has moved since its offset was last given. It is part of [the gate's own account](../kafka-receipts.md).

**Test.** `KafkaAccountTest.abortedJobsThatAFailedPollPassedAreInALaterPollsOffsets` shows it.
