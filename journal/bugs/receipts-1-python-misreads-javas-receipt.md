# receipts-1: Python misread a receipt that Java had committed

**Found by** an independent tester of the fixes to Kafka. No release has it.

**How it showed.** A Python worker took 32 partitions over from a Java one. In two runs the hub trimmed skipped records, and in a third 13 polls raised `UnicodeDecodeError`.

**Cause.** confluent-kafka reads a commit's metadata as a C string. Java's had no closing zero, so bytes of the heap followed it, and the receipt was taken for none.

**Fix.** Java ends its receipt with a zero. Metadata that some other client has committed is still read in that way.

**Test.** `KafkaTrimmingTest.aWorkerThatGoesBackAndPausesHasSkippedNothing` checks the zero.

**Cost.** A commit has one more byte.
