import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * The writes of workloads/log-only.json, for a Kafka topic with three synced copies. The load is an
 * open loop, and latency counts from when a record was due.
 *
 * <p>The arguments are the brokers, the rate, the seconds of warm-up and of measuring, the numbers
 * of partitions and of producers, and then the producers' settings as NAME=VALUE.
 */
public final class Load {
  private static final String TOPIC = "rows";
  private static final int VALUE_BYTES = 200;
  private static final double SUBJECTS = 40_000_000;
  private static final double ZIPF = 0.99;
  private static final long SHORTEST_SLEEP_NANOS = 500_000;
  private static final long LONGEST_OVERRUN_NANOS = SECONDS.toNanos(5);

  private final Map<String, Object> settings = new HashMap<>();
  private final LongAdder stored = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final long start = System.nanoTime() + SECONDS.toNanos(2);
  private final long measuredFrom;
  private final long end;
  private final int producers;
  private final double nanosApart;

  private Load(String[] args) {
    settings.putAll(Map.of("bootstrap.servers", args[0], "acks", "all"));
    measuredFrom = start + SECONDS.toNanos(Integer.parseInt(args[2]));
    end = measuredFrom + SECONDS.toNanos(Integer.parseInt(args[3]));
    producers = Integer.parseInt(args[5]);
    nanosApart = 1e9 * producers / Integer.parseInt(args[1]);
    for (String setting : List.of(args).subList(6, args.length)) {
      settings.put(setting.split("=")[0], setting.split("=")[1]);
    }
  }

  public static void main(String[] args) throws Exception {
    var topic = new NewTopic(TOPIC, Integer.parseInt(args[4]), (short) 3);
    topic.configs(Map.of("min.insync.replicas", "2", "flush.messages", "1"));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", args[0]))) {
      admin.createTopics(List.of(topic)).all().get();
    }
    new Load(args).run();
  }

  private void run() throws InterruptedException {
    List<Producer> all = IntStream.range(0, producers).mapToObj(Producer::new).toList();
    all.forEach(Thread::start);
    NANOSECONDS.sleep(measuredFrom - System.nanoTime());
    System.err.println("measuring");
    Histogram waitsUs = new Histogram(3);
    for (Producer producer : all) {
      producer.join();
      waitsUs.add(producer.waitsUs);
    }
    System.out.printf(
        Locale.ROOT,
        "{\"writes_per_s\": %.0f, \"write_p50_ms\": %.1f, \"write_p99_ms\": %.1f,"
            + " \"bystander_failures\": %d}%n",
        stored.sum() * 1e9 / (end - measuredFrom),
        waitsUs.getValueAtPercentile(50) / 1e3,
        waitsUs.getValueAtPercentile(99) / 1e3,
        failed.sum());
  }

  private final class Producer extends Thread {
    private final Histogram waitsUs = new Histogram(3);
    private final SplittableRandom random;

    Producer(int seed) {
      random = new SplittableRandom(seed);
    }

    @Override
    public void run() {
      var bytes = new ByteArraySerializer();
      double span = Math.pow(SUBJECTS, 1 - ZIPF) - 1;
      try (var kafka = new KafkaProducer<>(settings, bytes, bytes)) {
        kafka.partitionsFor(TOPIC);
        for (long sent = 0; ; sent++) {
          long due = start + (long) (sent * nanosApart);
          long now = System.nanoTime();
          if (due >= end || now > end + LONGEST_OVERRUN_NANOS) {
            return;
          }
          if (due > now) {
            LockSupport.parkNanos(Math.max(due - now, SHORTEST_SLEEP_NANOS));
          }
          long subject = (long) Math.pow(1 + random.nextDouble() * span, 1 / (1 - ZIPF));
          byte[] value = new byte[VALUE_BYTES];
          random.nextBytes(value);
          kafka.send(
              new ProducerRecord<>(TOPIC, ("cus-" + subject).getBytes(US_ASCII), value),
              (place, error) -> ended(due, error == null));
        }
      }
    }

    private void ended(long due, boolean accepted) {
      long now = System.nanoTime();
      if (!accepted) {
        failed.increment();
        return;
      }
      if (now >= measuredFrom && now < end) {
        stored.increment();
      }
      if (due >= measuredFrom) {
        waitsUs.recordValue(NANOSECONDS.toMicros(Math.max(0, now - due)));
      }
    }
  }
}
