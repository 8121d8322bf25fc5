# receipts-5: a worker that went back and paused stopped the trimming

**Found by** an independent tester of the fixes to Kafka. No release has it.

**How it showed.** A worker sought back to a job that was not due, paused, and committed its idle polls. The erasure stayed partial, and said that the group had skipped records.

**Cause.** Going back dropped the receipt's last mark, and the hub takes no mark for a jump from the log's start.

**Fix.** The mark stays, in Java and Python. The hub can still compare it, and never trims past the commit.

**Test.** `KafkaTrimmingTest.aWorkerThatGoesBackAndPausesHasSkippedNothing`.

**Cost.** None.
