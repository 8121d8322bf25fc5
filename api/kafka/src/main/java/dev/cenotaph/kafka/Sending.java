package dev.cenotaph.kafka;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.gate.GateException;
import dev.cenotaph.gate.HubGate;
import dev.cenotaph.gate.StreamGate;
import dev.cenotaph.kafka.KafkaGate.Outgoing;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidTimestampException;

/**
 * Records that are on their way to the brokers. One thread at a time may use it.
 *
 * <p>A broker refuses a record whose stamp has grown too old, and the rest of its batch with it.
 * Those are judged and sent again only by {@link #await}, on the caller's thread, so that none can
 * slip into a later transaction.
 */
public final class Sending<K, V> {
  private static final int MOST_TRIES = 4;

  private record Handed(int index, Future<RecordMetadata> acknowledged) {}

  private final StreamGate gate;
  private final Producer<K, V> producer;
  private final List<Outgoing<K, V>> records;
  private final Outcome[] outcomes;
  private List<Handed> handed = new ArrayList<>();
  private int tries;

  Sending(
      StreamGate gate,
      Producer<K, V> producer,
      List<Outgoing<K, V>> records,
      List<HubGate.Answer> answers) {
    this.gate = gate;
    this.producer = producer;
    this.records = records;
    outcomes = new Outcome[records.size()];
    send(IntStream.range(0, records.size()).toArray(), answers);
  }

  /**
   * Waits for the brokers, and gives one outcome for each record, in order.
   *
   * @throws SendException unless every record is sent or refused
   */
  public List<Outcome> await() throws InterruptedException {
    while (!handed.isEmpty()) {
      IntStream.Builder stale = IntStream.builder();
      for (Handed one : handed) {
        try {
          outcomes[one.index] = new Outcome.Sent(one.acknowledged.get());
        } catch (ExecutionException e) {
          Throwable cause = e.getCause() == null ? e : e.getCause();
          outcomes[one.index] = new Outcome.Failed(cause);
          if (wasTurnedAway(cause)) {
            stale.add(one.index);
          }
        }
      }
      handed = new ArrayList<>();
      int[] again = stale.build().toArray();
      try {
        send(again, judge(gate, IntStream.of(again).mapToObj(records::get).toList()));
      } catch (GateException e) {
        IntStream.of(again).forEach(index -> outcomes[index] = new Outcome.Failed(e));
      }
    }
    List<Outcome> all = List.of(outcomes);
    for (Outcome outcome : all) {
      if (outcome instanceof Outcome.Failed failed) {
        throw new SendException(all, failed.cause());
      }
    }
    return all;
  }

  /** Kafka's client has no class for the failure of a refused record's neighbours. */
  private static boolean wasTurnedAway(Throwable failure) {
    return failure instanceof InvalidTimestampException
        || failure instanceof InvalidRecordException
        || (failure.getClass() == KafkaException.class
            && String.valueOf(failure.getMessage()).contains("part of a batch"));
  }

  static <K, V> List<HubGate.Answer> judge(StreamGate gate, List<Outgoing<K, V>> records) {
    List<HubGate.Write> writes = new ArrayList<>(records.size());
    for (Outgoing<K, V> record : records) {
      writes.add(new HubGate.Write(record.subject(), record.generation()));
    }
    List<HubGate.Answer> answers = new ArrayList<>();
    for (int from = 0; from < writes.size(); from += HubGate.MOST_PER_CALL) {
      int to = Math.min(writes.size(), from + HubGate.MOST_PER_CALL);
      answers.add(stamped(gate.judge(writes.subList(from, to))));
    }
    return answers;
  }

  private void send(int[] indexes, List<HubGate.Answer> answers) {
    tries++;
    int next = 0;
    for (HubGate.Answer answer : answers) {
      for (HubGate.Verdict verdict : answer.writes()) {
        hand(indexes[next++], verdict, answer);
      }
    }
  }

  private static HubGate.Answer stamped(HubGate.Answer answer) {
    if (answer.closed().isEmpty()) {
      throw new GateException(400, "The gate gives no stamps for this store. Is it of kind kafka?");
    }
    return answer;
  }

  private void hand(int index, HubGate.Verdict verdict, HubGate.Answer answer) {
    if (verdict.accepted()) {
      if (tries > MOST_TRIES) {
        // It was judged again only so that a refusal is audited, and stays failed.
        return;
      }
      try {
        handed.add(new Handed(index, producer.send(labelled(records.get(index), answer))));
      } catch (KafkaException | IllegalStateException e) {
        outcomes[index] = new Outcome.Failed(e);
      }
    } else if (verdict.undecided()) {
      outcomes[index] =
          new Outcome.Failed(new GateException(503, "The hub could not tell: " + verdict.reason()));
    } else {
      outcomes[index] =
          new Outcome.Refused(requireNonNull(verdict.reason()), verdict.expectedGeneration());
    }
  }

  /** A record that is forwarded from another topic brings that topic's header, which must go. */
  private ProducerRecord<K, V> labelled(Outgoing<K, V> outgoing, HubGate.Answer answer) {
    ProducerRecord<K, V> given = outgoing.record();
    ProducerRecord<K, V> record =
        new ProducerRecord<>(
            given.topic(),
            given.partition(),
            answer.stamp(),
            given.key(),
            given.value(),
            given.headers());
    Label label = new Label(outgoing.generation(), answer.closed(), outgoing.subject());
    record.headers().remove(Label.HEADER).add(Label.HEADER, label.bytes());
    return record;
  }
}
