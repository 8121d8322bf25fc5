package dev.cenotaph.kafka;

import java.util.List;
import org.apache.kafka.common.KafkaException;

/** At least one record has {@linkplain Outcome.Failed failed}. In a transaction, abort it. */
public final class SendException extends KafkaException {
  private static final long serialVersionUID = 1;

  private final transient List<Outcome> outcomes;

  SendException(List<Outcome> outcomes, Throwable first) {
    super("Not every record was sent or refused", first);
    this.outcomes = outcomes;
  }

  /** One for each record, in order. */
  public List<Outcome> outcomes() {
    return outcomes;
  }
}
