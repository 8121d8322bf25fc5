# A stream wrote its last batch twice

**Found by** an independent tester of Iceberg.

**How it showed.** A Spark stream died between the table's commit and its own, and wrote the batch again after a round.

**Cause.** The sink looks for its last epoch among the ancestors of `main`, and the round had expired it.

**Fix.** `StreamMarks` repeats each stream's latest mark [before an expiry](../iceberg-history.md). Only Spark was run. Flink's and Kafka Connect's keys are tested as summaries alone.

**Test.** `HistoryTest.eachStreamStillFindsItsLatestCommit` and `aRepeatedMarkNeverHidesALaterOne`.

**Cost.** One empty commit for each idle stream at each expiry, for 90 days.
