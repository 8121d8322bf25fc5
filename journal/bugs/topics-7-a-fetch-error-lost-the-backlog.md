# A fetch error lost the backlog

An independent tester of Kafka found it. A worker on confluent-kafka 2.11.1 was denied the topic for some seconds. It committed one offset too far, the hub trimmed that job, and the consumer was reset past the rest.

**Cause.** An error moved the position, as in [topics-6](topics-6-python-committed-past-the-end.md).

**Fix.** It is the same refusal. The hub also checks what a receipt passes after its last record.

**Test.** `KafkaLibrariesCheck.pythonLosesNoJobToAPollThatRaisesAndNoneThatItSkipsIsTrimmed` shows it.
