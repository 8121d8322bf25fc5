package dev.cenotaph.kafka.connector;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.cenotaph.protocol.Json;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A store's file on the hubs.
 *
 * @param client Kafka's own properties, which say where the brokers are and how to log in
 * @param trimAfter by topic, the consumer groups whose committed records the hub may delete
 */
record KafkaSettings(Map<String, String> client, SortedMap<String, List<String>> trimAfter) {
  record File(
      @Nullable Map<String, @Nullable String> client,
      @Nullable Map<String, @Nullable Topic> topics) {}

  record Topic(@Nullable List<@Nullable String> trimAfter) {}

  /** Any other could change what the hub reads, or make a probe land. */
  private static final String ALLOWED =
      "bootstrap\\.servers|client\\.dns\\.lookup|security\\.protocol|(ssl|sasl)\\..+";

  static KafkaSettings parse(byte[] json) {
    File file = Json.parse(json, File.class);
    checkArgument(
        file.client != null && file.client.containsKey("bootstrap.servers"),
        "\"client\" must have bootstrap.servers");
    Map<String, String> client = new TreeMap<>();
    file.client.forEach(
        (name, value) -> {
          checkArgument(
              name.matches(ALLOWED) && value != null,
              "\"client\" takes bootstrap.servers, client.dns.lookup, security.protocol, ssl.* and sasl.*, each with a value, and not %s",
              name);
          client.put(name, value);
        });
    checkArgument(file.topics != null && !file.topics.isEmpty(), "\"topics\" must name a topic");
    SortedMap<String, List<String>> topics = new TreeMap<>();
    file.topics.forEach(
        (name, topic) -> {
          checkArgument(name.matches("[A-Za-z0-9._-]{1,249}"), "%s is no topic's name", name);
          checkArgument(topic != null, "The topic %s needs an object, such as {}", name);
          List<@Nullable String> groups = requireNonNullElse(topic.trimAfter, List.of());
          checkArgument(
              groups.stream().allMatch(group -> group != null && !group.isBlank()),
              "\"trim_after\" of %s must list consumer groups",
              name);
          topics.put(name, groups.stream().map(Objects::requireNonNull).toList());
        });
    return new KafkaSettings(client, topics);
  }

  List<String> topics() {
    return List.copyOf(trimAfter.keySet());
  }

  /** The client's properties hold secrets. */
  @Override
  public String toString() {
    return topics().toString();
  }
}
