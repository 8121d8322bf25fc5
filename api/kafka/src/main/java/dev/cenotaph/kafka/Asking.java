package dev.cenotaph.kafka;

import dev.cenotaph.gate.GateException;
import dev.cenotaph.gate.HubGate;
import dev.cenotaph.gate.StreamGate;
import dev.cenotaph.kafka.KafkaGate.Outgoing;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.Producer;

/** Records that are at the gate. None is sent before {@link #send}. */
public final class Asking<K, V> {
  /** Each call that is under way has a thread, which ends after a minute with no work. */
  private static final ExecutorService CALLS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "cenotaph-ask");
            thread.setDaemon(true);
            return thread;
          });

  private final StreamGate gate;
  private final List<Outgoing<K, V>> records;
  private final Future<List<HubGate.Answer>> answers;
  private final AtomicBoolean sent = new AtomicBoolean();

  Asking(StreamGate gate, List<Outgoing<K, V>> records) {
    this.gate = gate;
    this.records = records;
    answers = CALLS.submit(() -> Sending.judge(gate, records));
  }

  /**
   * Waits for the verdicts, and then does as {@link KafkaGate#send}. A verdict serves one send.
   *
   * @throws GateException if no hub answered, in which case none of the records has been sent
   */
  public Sending<K, V> send(Producer<K, V> producer) throws InterruptedException {
    List<HubGate.Answer> verdicts;
    try {
      verdicts = answers.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException failure
          ? failure
          : new IllegalStateException(e);
    }
    if (sent.getAndSet(true)) {
      throw new IllegalStateException("These records have been sent. Ask again to repeat them");
    }
    return new Sending<>(gate, producer, records, verdicts);
  }
}
