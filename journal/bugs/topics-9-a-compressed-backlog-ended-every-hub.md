# A compressed backlog ended every hub

An independent tester of Kafka found it. 12,000 alike records of 200 KB took 5 MB on disk. Each hub that took the store ran out of memory.

**Cause.** A fetch is bounded by its compressed size, and a poll kept 10,000 unpacked records.

**Fix.** `LabelOnly` drops all but the gate's headers as each record is unpacked, and a poll has at most 500. A deserializer that gave null would not do, since an unread header keeps its record's buffer.
Kafka's client still unpacks one whole record, and calls no deserializer for one with neither key nor value. So one record of a gigabyte, or 500 with megabytes of headers alone, can still end a hub.

**Test.** `KafkaViewsTest.aBacklogThatIsHighlyCompressedEndsNoHub`, with a heap of 160 MiB, shows it.
