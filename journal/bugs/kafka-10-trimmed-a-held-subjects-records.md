# The hub trimmed a held subject's records

It was found by reading the code against the promises. The manual listed it as a limit.

**Cause.** The hubs did not know who is held.

**Fix.** They [ask before each trim](../kafka-holds.md), and stop before such a record.

**Test.** `KafkaTrimmingTest.trimmingStopsBeforeAHeldSubjectsRecordUntilTheHoldEnds` shows it.
