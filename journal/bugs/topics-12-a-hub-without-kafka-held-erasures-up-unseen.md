# A hub without Kafka held erasures up unseen

An independent tester of Kafka found it. The producers' hub could not reach the brokers. Erasures stayed partial, blamed the consumers, and raised no alert.

**Cause.** That hub closes no fence, so its records vouch for nothing.

**Fix.** The sweeping hub reports a fault once a partition's oldest record was sent long after it had itself closed the fence, and still does not vouch. The erasures still wait: a leader may hold records beyond the end that it shows, so noted ends would prove nothing.

**Test.** `KafkaViewsTest.aHubThatCannotReachTheBrokersIsNamedOnceItsRecordsHoldAnErasureUp` shows it.
