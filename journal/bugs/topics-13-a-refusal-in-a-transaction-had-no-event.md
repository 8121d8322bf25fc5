# A refusal in a KafkaJS transaction had no event

An independent tester of Kafka found it. A record stalled in a transaction while its subject was erased. The broker refused it, and nothing was audited.

**Cause.** The library threw without asking the gate again. All three did so after their fourth try.

**Fix.** Every record that is turned away is judged again, whether or not it is repeated. That costs one call.

**Test.** `KafkaLibrariesCheck.aTransactionThatStallsFailsWholeAndAbortedJobsHoldNoErasureUp`, with `KafkaAccountTest.aRecordThatIsTurnedAwayAtItsLastTryIsStillJudged`, shows it.
