package dev.cenotaph.authority.webhooks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.Positions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RetriesTest {
  private final Retries retries = new Retries();
  private long nowMs;

  @Test
  void moreFailuresThanHaveTimersKeepNoMessageFromItsTurn() {
    long failing = 12_000;
    Positions.range(1, failing).stream().forEach(number -> retries.failed(key(number), nowMs));
    Set<Long> sent = new HashSet<>();

    for (int round = 0; round < 50; round++) {
      nowMs += 10_000;
      for (Message message : retries.inOrder(offered(failing + 1))) {
        sent.add(message.key().number());
        retries.failed(message.key(), nowMs);
      }
    }

    assertThat(sent.size()).isEqualTo(failing + 1);
  }

  @Test
  void aNewFailureIsSoonRetriedAndAllOthersWithinTenMinutes() {
    long failing = 40_000;
    Positions.range(1, failing).stream().forEach(number -> retries.failed(key(number), nowMs));
    Map<Long, Long> retriedAtMs = new HashMap<>();

    for (; nowMs < 660_000; nowMs += nowMs < 20_000 ? 200 : 1000) {
      for (Message message : retries.inOrder(offered(failing))) {
        retriedAtMs.putIfAbsent(message.key().number(), nowMs);
        retries.failed(message.key(), nowMs);
      }
    }

    assertThat(retriedAtMs.size()).isEqualTo(failing);
    assertThat(retriedAtMs.get(failing - 5000)).isLessThan(20_000);
  }

  @Test
  void probesReachTheOldestFailureWhileNewMessagesKeepFailing() {
    Positions.range(1, 400).stream().forEach(number -> retries.failed(key(number), nowMs));
    Set<Long> sent = new HashSet<>();

    for (int attempt = 0; attempt < 1000; attempt++) {
      nowMs += 8000;
      Message probe = retries.probe(offered(401 + attempt), attempt);
      sent.add(probe.key().number());
      retries.failed(probe.key(), nowMs);
    }

    assertThat(sent).containsAll(Positions.range(1, 400).stream().boxed().toList());
  }

  private List<Message> offered(long last) {
    return retries.shares(nowMs).get(Feed.ACKNOWLEDGED).choose(Positions.range(1, last)).stream()
        .mapToObj(number -> new Message(key(number), "", 0, Map.of()))
        .toList();
  }

  private static Message.Key key(long number) {
    return new Message.Key(Feed.ACKNOWLEDGED, number);
  }
}
