# The hub trimmed what a consumer skipped

It was found by reading the code against the promises. The manual listed it as outside the fault model. A consumer sought past records, or started at the latest offset, and the hub deleted them.

**Cause.** Its commit looked like any reader's.

**Fix.** A poll's offsets carry [a receipt](../kafka-receipts.md), and the hub stops before skipped records. It remains for [commits that have none](kafka-7-trimmed-by-a-bare-commit.md).

**Test.** `KafkaTrimmingTest.recordsThatAGroupSkippedStayAlsoOnceAnotherConsumerHasTakenOver` shows it.
