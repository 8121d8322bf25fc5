# TypeScript confirmed an unsent record

An independent tester of Kafka found it. After a change of leader, a send confirmed a record that was not in the topic. Under load it was one of 50,301.

**Cause.** KafkaJS 2.2.4 leaves a broker that has answered out of its retry, even if it has since become the failed partition's leader. The gate did not look at the answer.

**Fix.** A record counts as sent only with an answer for its partition, and the others are judged and sent again. [The journal of receipts](../kafka-receipts.md#kafkajs) says how the gate learns the partition.

**Test.** `KafkaLibrariesCheck.typeScriptSendsEachRecordOnceWhenALeaderHasChanged` shows it.
