package dev.cenotaph.authority.webhooks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;

/** One event, in the form in which it is sent to an endpoint. */
record Message(Key key, String type, long atMs, Map<String, ?> data) {
  record Key(Feed feed, long number) {}

  private record Body(String type, String timestamp, Map<String, ?> data) {}

  /**
   * The message's id, which is the same at every attempt and from every node. The subject or time
   * is part of it because a recovery that has lost entries reuses their numbers.
   */
  String id(String clusterId) {
    Object about = key.feed == Feed.REVERSALS ? atMs : data.get("subject");
    String identity = String.join(" ", clusterId, type, "" + key.number, "" + about);
    return "msg_" + Hashing.sha256().hashString(identity, UTF_8).toString().substring(0, 32);
  }

  /** Whether the number is an erasure's id, and the event cannot precede its acknowledgement. */
  boolean followsAcknowledgement() {
    return key.feed == Feed.ACKNOWLEDGED || key.feed == Feed.COMPLETED;
  }

  Message notBefore(long epochMs) {
    return new Message(key, type, Math.max(atMs, epochMs), data);
  }

  String body() {
    Body body = new Body(type, Instant.ofEpochMilli(atMs).toString(), new TreeMap<>(data));
    return Io.call(() -> Json.MAPPER.writeValueAsString(body));
  }
}
