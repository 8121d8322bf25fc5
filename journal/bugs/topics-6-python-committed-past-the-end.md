# Python committed past the end

An independent tester of Kafka found it. On confluent-kafka 2.11.1 with `enable.partition.eof`, each restart of a worker lost a job.

**Cause.** There an event moves the position as a record would, and the gate needs the position to pass aborted records and to go back.

**Fix.** `poll` refuses a librdkafka before 2.13.2, which is the release that the tests use. Such apps must upgrade it.

**Test.** `KafkaLibrariesCheck.pythonLosesNoJobToAPollThatRaisesAndNoneThatItSkipsIsTrimmed` shows it.
