package dev.cenotaph.kafka.connector;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.hub.connector.Job.Fault;
import dev.cenotaph.hub.connector.StoreFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * A store's topics as they are now. Whatever a broker was seen to refuse holds only while this
 * stays equal.
 *
 * @param faults the ways in which they cannot be covered
 */
record Topics(Map<TopicPartition, Partition> partitions, List<Fault> faults) {
  static final String LIMIT = "message.timestamp.before.max.ms";
  static final int MOST_PARTITIONS = 4096;

  private static final long SHORTEST_LIMIT_MS = Duration.ofSeconds(3).toMillis();
  private static final long LONGEST_LIMIT_MS = Duration.ofHours(1).toMillis();

  /**
   * @param leader a broker's id, or -1 if there is none
   */
  record Partition(Uuid topicId, int leader, long limitMs) {}

  static Topics describe(Admin admin, List<String> names)
      throws StoreFailure, InterruptedException {
    var descriptions = admin.describeTopics(names).topicNameValues();
    var configs = admin.describeConfigs(names.stream().map(Topics::resource).toList()).values();
    Map<TopicPartition, Partition> partitions = new HashMap<>();
    List<Fault> faults = new ArrayList<>();
    for (String name : names) {
      try {
        TopicDescription topic = requireNonNull(descriptions.get(name)).get();
        Config config = requireNonNull(configs.get(resource(name))).get();
        faults.addAll(faultsOf(topic, config));
        for (TopicPartitionInfo info : topic.partitions()) {
          Node leader = info.leader();
          partitions.put(
              new TopicPartition(name, info.partition()),
              new Partition(topic.topicId(), leader == null ? -1 : leader.id(), limitOf(config)));
        }
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
          throw Clients.failure("describe " + name, e);
        }
        faults.add(fault(name, "does not exist", "Create it, or take it out of the store's file."));
      }
    }
    if (partitions.size() > MOST_PARTITIONS) {
      faults.add(
          fault(
              "the store",
              "has over " + MOST_PARTITIONS + " partitions",
              "Divide its topics among several stores."));
    }
    return new Topics(partitions, faults);
  }

  /** The longest time for which any of them takes a stamp. */
  long limitMs() {
    return partitions.values().stream().mapToLong(Partition::limitMs).max().orElse(0);
  }

  private static List<Fault> faultsOf(TopicDescription topic, Config config) {
    String name = topic.name();
    List<Fault> faults = new ArrayList<>();
    if (topic.isInternal()) {
      faults.add(fault(name, "is Kafka's own", "Take it out of the store's file."));
    }
    if (!value(config, "cleanup.policy").equals("delete")) {
      faults.add(
          fault(
              name,
              "is compacted or never cleaned",
              "Its oldest record says nothing of the rest. Only cleanup.policy=delete is covered."));
    } else if (value(config, "retention.ms").equals("-1")) {
      faults.add(
          fault(name, "keeps records for ever", "No erasure could complete. Set retention.ms."));
    }
    if (value(config, "remote.storage.enable").equals("true")) {
      faults.add(
          fault(
              name,
              "uses tiered storage",
              "The hub cannot tell when records have left the remote tier. Use a topic without it."));
    }
    if (!value(config, "message.timestamp.type").equals("CreateTime")) {
      faults.add(
          fault(
              name,
              "ignores producers' timestamps",
              "A late record would be taken. Set message.timestamp.type=CreateTime."));
    }
    if (limitOf(config) < SHORTEST_LIMIT_MS || limitOf(config) > LONGEST_LIMIT_MS) {
      faults.add(
          fault(
              name,
              "has no usable limit on a record's age",
              "Set "
                  + LIMIT
                  + " to between 3 s and an hour, such as 300000. That needs Kafka 3.6 or later."));
    }
    return faults;
  }

  /** No confirmation is in doubt, since the hub goes on reading every record that arrives. */
  private static Fault fault(String topic, String what, String wayOn) {
    return new Fault(topic + " " + what, wayOn, /* mayHoldErasedRows= */ false);
  }

  private static long limitOf(Config config) {
    String limit = value(config, LIMIT);
    return limit.isEmpty() ? Long.MAX_VALUE : Long.parseLong(limit);
  }

  private static String value(Config config, String name) {
    ConfigEntry entry = config.get(name);
    return entry == null || entry.value() == null ? "" : entry.value();
  }

  private static ConfigResource resource(String topic) {
    return new ConfigResource(ConfigResource.Type.TOPIC, topic);
  }
}
