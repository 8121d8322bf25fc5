package dev.cenotaph.kafka;

import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Nothing says whether a record's subject is erased, so it can be neither shown nor dropped. Every
 * record before it has been given out. To go on without it, seek to the next offset.
 */
public final class UnlabelledRecordException extends KafkaException {
  private static final long serialVersionUID = 1;

  private final TopicPartition partition;
  private final long offset;

  UnlabelledRecordException(TopicPartition partition, long offset, String why) {
    super("The record at offset " + offset + " of " + partition + " has no cenotaph header" + why);
    this.partition = partition;
    this.offset = offset;
  }

  public TopicPartition partition() {
    return partition;
  }

  public long offset() {
    return offset;
  }
}
