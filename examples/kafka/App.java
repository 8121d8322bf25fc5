import dev.cenotaph.gate.HubGate;
import dev.cenotaph.kafka.KafkaGate;
import dev.cenotaph.kafka.KafkaGate.Outgoing;
import dev.cenotaph.kafka.Outcome;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A team's producer and worker. BROKERS, HUBS and TOKEN come from the environment. */
public class App {
  static final Map<String, Object> CLIENT = Map.of("bootstrap.servers", System.getenv("BROKERS"));
  static final Duration POLL = Duration.ofMillis(200);

  public static void main(String[] args) throws Exception {
    switch (args[0]) {
      case "create" -> create();
      case "send" -> send(args[1], List.of(args).subList(2, args.length));
      case "work" -> read("jobs", true);
      default -> read(args[1], false);
    }
  }

  static KafkaGate gate() {
    List<URI> hubs = Stream.of(System.getenv("HUBS").split(",")).map(URI::create).toList();
    return new KafkaGate(new HubGate("jobs", hubs, System.getenv("TOKEN")));
  }

  /** A real topic's limit is five minutes. This one is short, so that the example is. */
  static void create() throws Exception {
    try (Admin admin = Admin.create(CLIENT)) {
      var settings = Map.of("message.timestamp.before.max.ms", "5000", "compression.type", "zstd");
      var jobs = new NewTopic("jobs", 3, (short) 3).configs(settings);
      admin.createTopics(List.of(jobs, new NewTopic("plain", 3, (short) 3))).all().get();
    }
  }

  static void send(String topic, List<String> subjects) throws Exception {
    List<Outgoing<String, String>> jobs = new ArrayList<>();
    for (String subject : subjects) {
      jobs.add(new Outgoing<>(subject, 1, new ProducerRecord<>(topic, subject, "send a statement")));
    }
    try (var producer = new Stalling()) {
      List<Outcome> outcomes = gate().send(producer, jobs).await();
      System.out.println(
          outcomes.stream()
              .map(one -> one instanceof Outcome.Refused refused ? refused.reason() : "sent")
              .toList());
    }
  }

  /** Prints the subjects of all that the topic holds. */
  static void read(String topic, boolean gated) {
    Map<String, Object> settings = new HashMap<>(CLIENT);
    settings.putAll(Map.of("auto.offset.reset", "earliest", "enable.auto.commit", false));
    settings.put("group.id", gated ? "workers" : "onlookers");
    List<String> subjects = new ArrayList<>();
    KafkaGate gate = gate();
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(Stream.of(0, 1, 2).map(one -> new TopicPartition(topic, one)).toList());
      var ends = consumer.endOffsets(consumer.assignment());
      while (ends.keySet().stream().anyMatch(one -> consumer.position(one) < ends.get(one))) {
        if (gated) {
          var polled = gate.poll(consumer, POLL);
          polled.forEach(job -> subjects.add(job.subject()));
          consumer.commitSync(polled.nextOffsets());
        } else {
          consumer.poll(POLL).forEach(record -> subjects.add(record.key()));
        }
      }
    }
    System.out.println(subjects.stream().sorted().toList());
  }

  /** If STALL names a folder, it makes that and waits for it to go, as a paused process would. */
  static class Stalling extends KafkaProducer<String, String> {
    private String stall = System.getenv("STALL");

    Stalling() {
      super(CLIENT, new StringSerializer(), new StringSerializer());
    }

    @Override
    public Future<RecordMetadata> send(ProducerRecord<String, String> record, Callback callback) {
      if (stall != null && Path.of(stall).toFile().mkdir()) {
        while (Files.exists(Path.of(stall))) {
          LockSupport.parkNanos(POLL.toNanos());
        }
        stall = null;
      }
      return super.send(record, callback);
    }
  }
}
