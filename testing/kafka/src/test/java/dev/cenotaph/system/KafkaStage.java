package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Io;
import dev.cenotaph.gate.HubGate;
import dev.cenotaph.kafka.KafkaGate;
import dev.cenotaph.kafka.KafkaGate.Outgoing;
import dev.cenotaph.kafka.Outcome;
import dev.cenotaph.kafka.SendException;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** A cluster with two hubs, and three brokers. Each store has one topic of its own name. */
final class KafkaStage implements AutoCloseable {
  static final String LIMIT = "message.timestamp.before.max.ms";
  static final Duration AGE = Duration.ofSeconds(5);
  static final Duration POLL = Duration.ofMillis(200);
  static final String GROUP = "workers";

  /** A producer whose process stalls between the gate's verdict and its first send. */
  static final class Stalling extends KafkaProducer<String, String> {
    final CountDownLatch judged = new CountDownLatch(1);
    final CountDownLatch resume = new CountDownLatch(1);

    private Stalling(Map<String, Object> settings) {
      super(settings, new StringSerializer(), new StringSerializer());
    }

    @Override
    public Future<RecordMetadata> send(ProducerRecord<String, String> record, Callback callback) {
      if (record.value().startsWith("stalled")) {
        judged.countDown();
        Uninterruptibles.awaitUninterruptibly(resume);
      }
      return super.send(record, callback);
    }
  }

  final Brokers brokers;
  final TestCluster cluster;
  private final Path dir;

  KafkaStage(Path dir) throws IOException {
    this(dir, /* relayed= */ false);
  }

  KafkaStage(Path dir, boolean relayed) throws IOException {
    this(
        dir,
        relayed,
        () -> TestCluster.upWithArchive(dir.resolve("run"), ServiceStage.topology(2)));
  }

  KafkaStage(Path dir, Io.Call<TestCluster> start) throws IOException {
    this(dir, /* relayed= */ false, start);
  }

  /** The cluster starts while the brokers do. */
  KafkaStage(Path dir, boolean relayed, Io.Call<TestCluster> start) throws IOException {
    this.dir = dir;
    brokers = new Brokers(dir.resolve("kafka"), relayed);
    cluster = start.call();
    brokers.awaitReady();
  }

  /** {@code settings} are names and values in turn. */
  void createTopic(String name, int partitions, String... settings) {
    Map<String, String> config = new HashMap<>(Map.of(LIMIT, Long.toString(AGE.toMillis())));
    for (int i = 0; i < settings.length; i += 2) {
      config.put(settings[i], settings[i + 1]);
    }
    createTopic(new NewTopic(name, partitions, (short) Brokers.COUNT).configs(config), partitions);
  }

  void createTopic(NewTopic topic, int partitions) {
    String name = topic.name();
    soon()
        .ignoreExceptions()
        .until(() -> brokers.admin.createTopics(List.of(topic)).all().get() == null);
    brokers.awaitReady();
    soon().ignoreExceptions().until(() -> offsets(name, OffsetSpec.latest()).size() == partitions);
  }

  void configure(String topic, String setting, String value) throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    brokers.admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    brokers.awaitReady();
  }

  /** Runs {@code store add}. The hub trims what the groups have committed. */
  String add(int exitCode, String name, String level, String... groups) throws IOException {
    return add(exitCode, name, level, brokers.addresses(), List.of(groups));
  }

  String add(int exitCode, String name, String level, String servers, List<String> groups)
      throws IOException {
    Object settings =
        Map.of(
            "client", Map.of("bootstrap.servers", servers),
            "topics", Map.of(name, Map.of("trim_after", groups)));
    return add(exitCode, name, level, Json.MAPPER.valueToTree(settings));
  }

  String add(int exitCode, String name, String level, JsonNode settings) throws IOException {
    String file = Files.writeString(dir.resolve(name + ".json"), settings.toString()).toString();
    return command(
        exitCode,
        "store",
        "add",
        name,
        "--kind",
        "kafka",
        "--level",
        level,
        "--settings-file",
        file);
  }

  /** Makes a topic and its store, and gives a gate once both hubs serve it. */
  KafkaGate join(String name, int partitions, String... groups) throws IOException {
    createTopic(name, partitions);
    add(0, name, "fenced", groups);
    return gate(name);
  }

  /** A hub hears of the pause with its next barrier, which a verdict needs. */
  void pause(String store) throws IOException {
    command(0, "store", "pause", store);
    for (URI hub : hubs()) {
      new HubGate(store, List.of(hub), cluster.tokens.writer())
          .judge(List.of(new HubGate.Write("bystander", 1)), List.of());
    }
  }

  void retire(String name) {
    cluster.operate("POST", "/v1/stores/" + name + "/retire", Map.of("reason", "done"));
  }

  String command(int exitCode, String... arguments) throws IOException {
    return Hosts.command(Map.of(), exitCode, cluster.layout.dir(), arguments);
  }

  List<URI> hubs() {
    return cluster.layout.cluster().map().hubs().stream()
        .map(NodeSpec::http)
        .map(URI::create)
        .toList();
  }

  KafkaGate gate(String store) {
    return new KafkaGate(new HubGate(store, hubs(), cluster.tokens.writer()));
  }

  Stalling producer(Map<String, Object> own) {
    return new Stalling(with(own));
  }

  KafkaConsumer<String, String> consumer(Map<String, Object> own) {
    return new KafkaConsumer<>(
        consumerSettings(own), new StringDeserializer(), new StringDeserializer());
  }

  Map<String, Object> consumerSettings(Map<String, Object> own) {
    Map<String, Object> settings = with(own);
    settings.putIfAbsent("auto.offset.reset", "earliest");
    settings.putIfAbsent("enable.auto.commit", false);
    return settings;
  }

  private Map<String, Object> with(Map<String, Object> own) {
    Map<String, Object> settings = new HashMap<>(own);
    settings.putIfAbsent("bootstrap.servers", brokers.addresses());
    return settings;
  }

  /** A job's value is its subject, unless it has a text of its own. */
  static Outgoing<String, String> job(String topic, String subject, long generation, String text) {
    return new Outgoing<>(subject, generation, new ProducerRecord<>(topic, subject, text));
  }

  List<Outcome> send(String topic, long generation, String... subjects) throws Exception {
    try (var producer = producer(Map.of())) {
      return gate(topic)
          .send(producer, Stream.of(subjects).map(one -> job(topic, one, generation, one)).toList())
          .await();
    }
  }

  /** Gives the record's offset. */
  long sendOne(KafkaGate gate, Stalling producer, Outgoing<String, String> job) throws Exception {
    return ((Outcome.Sent) gate.send(producer, List.of(job)).await().get(0)).metadata().offset();
  }

  /** Gives the offset of the transaction's marker. A send that has stalled begins afresh. */
  long transact(KafkaGate gate, Outgoing<String, String> job, boolean commit) throws Exception {
    try (var producer = producer(Map.of("transactional.id", job.record().topic()))) {
      producer.initTransactions();
      producer.beginTransaction();
      long offset = sendOne(gate, producer, job);
      if (commit) {
        producer.commitTransaction();
      } else {
        producer.abortTransaction();
      }
      return offset + 1;
    } catch (SendException e) {
      if (!(e.getCause() instanceof InvalidTimestampException)) {
        throw e;
      }
      return transact(gate, job, commit);
    }
  }

  /** Nothing would send it again, so its timestamp is one that no delay makes too old. */
  void sendUngated(String topic, @Nullable String key, String value) throws Exception {
    long later = Instant.now().plus(Duration.ofMinutes(10)).toEpochMilli();
    try (var producer = producer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, null, later, key, value)).get();
    }
  }

  /** Every value that the topic holds, as a consumer with no gate sees it. */
  List<String> raw(String topic) throws Exception {
    Map<TopicPartition, Long> ends = offsets(topic, OffsetSpec.latest());
    List<String> values = new ArrayList<>();
    try (var consumer = consumer(Map.of())) {
      consumer.assign(ends.keySet());
      while (ends.keySet().stream().anyMatch(one -> consumer.position(one) < ends.get(one))) {
        consumer.poll(POLL).forEach(record -> values.add(record.value()));
      }
    }
    return values;
  }

  /** Has the group work through all that the topic now holds, and gives what it was shown. */
  List<String> work(String topic) throws Exception {
    return work(GROUP, topic);
  }

  List<String> work(String group, String topic) throws Exception {
    wakeCoordinator(topic);
    Map<TopicPartition, Long> ends = offsets(topic, OffsetSpec.latest());
    KafkaGate gate = gate(topic);
    List<String> values = new ArrayList<>();
    try (var consumer = consumer(Map.of("group.id", group))) {
      consumer.assign(ends.keySet());
      while (ends.keySet().stream().anyMatch(one -> consumer.position(one) < ends.get(one))) {
        gate.poll(consumer, POLL).forEach(job -> values.add(job.record().value()));
      }
      consumer.commitSync();
    }
    return values;
  }

  /** A new consumer of the group goes on from its commit. */
  List<String> workUntil(KafkaGate gate, TopicPartition partition, String last) {
    try (var consumer = consumer(Map.of("group.id", GROUP, "isolation.level", "read_committed"))) {
      consumer.assign(List.of(partition));
      return workUntil(gate, consumer, last);
    }
  }

  /** Polls and commits as the manual does, until it has been shown this value. */
  List<String> workUntil(KafkaGate gate, KafkaConsumer<String, String> consumer, String last) {
    List<String> values = new ArrayList<>();
    while (!values.contains(last)) {
      var polled = gate.poll(consumer, POLL);
      polled.forEach(job -> values.add(job.record().value()));
      consumer.commitSync(polled.nextOffsets());
    }
    return values;
  }

  /** A hub that could not read the commits names the group too, but no partition. */
  boolean declinesCommit(String erasure, String topic) {
    String why = cluster.erasure(erasure).at("/stores/" + topic + "/waiting_for").asText();
    return why.contains(GROUP) && why.contains(topic + "-0");
  }

  /**
   * A coordinator that has just been elected can miss that its log is replicated. It then tells no
   * consumer its commits until any group commits again (journal/bugs/ci-races-kafka.md). All groups
   * here have one coordinator.
   */
  private void wakeCoordinator(String topic) {
    commit("wakers", topic, 0);
  }

  /** Sets a group's place in the topic's first partition, with no leader's epoch. */
  void commit(String group, String topic, long offset) {
    commit(group, topic, new OffsetAndMetadata(offset));
  }

  void commit(String group, String topic, OffsetAndMetadata offset) {
    var place = Map.of(new TopicPartition(topic, 0), offset);
    soon()
        .ignoreExceptions()
        .until(() -> brokers.admin.alterConsumerGroupOffsets(group, place).all().get() == null);
  }

  Map<TopicPartition, Long> offsets(String topic, OffsetSpec which) throws Exception {
    Map<TopicPartition, OffsetSpec> asked = new HashMap<>();
    brokers
        .admin
        .describeTopics(List.of(topic))
        .allTopicNames()
        .get()
        .get(topic)
        .partitions()
        .forEach(info -> asked.put(new TopicPartition(topic, info.partition()), which));
    Map<TopicPartition, Long> offsets = new HashMap<>();
    brokers
        .admin
        .listOffsets(asked)
        .all()
        .get()
        .forEach((one, at) -> offsets.put(one, at.offset()));
    return offsets;
  }

  /** Deletes the start of the topic's first partition, as an operator would. */
  void trim(String topic, long before) throws Exception {
    var records = RecordsToDelete.beforeOffset(before);
    brokers.admin.deleteRecords(Map.of(new TopicPartition(topic, 0), records)).all().get();
  }

  /** Makes a broker the leader of the topic's first partition. */
  void lead(String topic, int broker) {
    TopicPartition first = new TopicPartition(topic, 0);
    var replicas = List.of(broker, (broker + 1) % 3, (broker + 2) % 3);
    soon()
        .ignoreExceptions()
        .until(
            () -> {
              brokers.awaitReady();
              if (leaderOf(topic) != broker) {
                var order = Optional.of(new NewPartitionReassignment(replicas));
                brokers.admin.alterPartitionReassignments(Map.of(first, order)).all().get();
                brokers.admin.electLeaders(ElectionType.PREFERRED, Set.of(first)).all().get();
                brokers.awaitReady();
              }
              return leaderOf(topic) == broker;
            });
  }

  int leaderOf(String topic) throws Exception {
    return brokers
        .admin
        .describeTopics(List.of(topic))
        .allTopicNames()
        .get()
        .get(topic)
        .partitions()
        .get(0)
        .leader()
        .id();
  }

  /**
   * Waits until every hub has seen the store's leaders refuse the stamps from before an erasure.
   */
  void awaitClosed(String store, String erasure) {
    for (URI hub : hubs()) {
      soon().until(() -> closedOn(hub, store) >= Long.parseLong(erasure));
    }
  }

  long closedOn(URI hub, String store) {
    String closed =
        new HubGate(store, List.of(hub), cluster.tokens.writer())
            .judge(List.of(), List.of())
            .closed();
    return Long.parseLong(closed.substring(0, closed.indexOf('-')));
  }

  /** Waits until the erasure waits for the store, and this field of its progress says so. */
  void awaitPending(String erasure, String store, String field, String text) {
    soon()
        .untilAsserted(
            () -> {
              JsonNode now = cluster.erasure(erasure);
              assertThat(now.at("/stores/" + store + "/" + field).asText()).contains(text);
              assertThat(now.get("pending_stores")).map(JsonNode::asText).contains(store);
            });
  }

  /** The hub looks every second, so this spans several looks. */
  void assertStaysPending(String erasure, String store) {
    soon()
        .during(Duration.ofSeconds(3))
        .atMost(Duration.ofSeconds(20))
        .untilAsserted(
            () ->
                assertThat(cluster.erasure(erasure).get("pending_stores"))
                    .map(JsonNode::asText)
                    .contains(store));
  }

  @Override
  public void close() {
    cluster.close();
    brokers.close();
  }
}
