# A deposed leader completed an erasure

An independent tester of Kafka found it. A partition's leader was cut off from the controllers, and its successor took the subject's records. The erasure was certified with both still there.

**Cause.** The hub took its offsets from the old leader, which gave no error.

**Fix.** The hub reads only from [brokers that follow the controllers](../kafka-views.md), where the cost is too.

**Test.** `KafkaViewsTest.aBrokerThatIsCutOffFromTheControllersCompletesNoErasure` shows it.
