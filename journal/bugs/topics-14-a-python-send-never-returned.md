# A Python send never returned

An independent tester of Kafka found it. With `delivery.report.only.error`, the send spun for ever.

**Cause.** It waited for a report of each record.

**Fix.** Once the producer is empty, a record with no report fails with an error that names the setting. It may have been written.

**Test.** `KafkaLibrariesCheck.pythonLosesNoJobToAPollThatRaisesAndNoneThatItSkipsIsTrimmed` shows it.
