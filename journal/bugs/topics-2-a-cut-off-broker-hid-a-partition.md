# A cut-off broker hid a partition

An independent tester of Kafka found it. A topic gained a partition while one broker was cut off from the controllers. An erasure was certified with the subject's records in that partition.

**Cause.** The hub believed whichever broker described the topic.

**Fix.** It is [that of topics-1](../kafka-views.md).

**Test.** `KafkaViewsTest.aBrokerThatIsCutOffFromTheControllersCompletesNoErasure` shows it.
