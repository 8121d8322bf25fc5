package dev.cenotaph.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** The authority's answer about its members. */
record AuthorityMembers(JsonNode answer) {
  static final String PATH = "/v1/authority/members";
  private static final Duration POLL = Duration.ofMillis(200);

  static AuthorityMembers of(HttpApi api) throws IOException {
    return new AuthorityMembers(api.get(PATH));
  }

  /** Whether a member that cannot give its list says that the list has this node. */
  static boolean waitsWith(HttpApi api, String member, String node) throws IOException {
    try {
      api.getFrom(member, PATH);
      return false;
    } catch (Failure e) {
      return e.problem()
          .path("known_nodes")
          .valueStream()
          .map(JsonNode::asText)
          .anyMatch(node::equals);
    }
  }

  /** Waits through outages too. {@code meanwhile} may throw, to end the wait. */
  static AuthorityMembers await(HttpApi api, Predicate<AuthorityMembers> done, Io.Action meanwhile)
      throws IOException, InterruptedException {
    while (true) {
      try {
        AuthorityMembers now = of(api);
        if (done.test(now)) {
          return now;
        }
      } catch (Failure e) {
        if (e.kind() != Failure.Kind.UNAVAILABLE) {
          throw e;
        }
      }
      meanwhile.run();
      Thread.sleep(POLL.toMillis());
    }
  }

  /** Oldest first. */
  List<String> in(String... states) {
    return answer
        .path("nodes")
        .valueStream()
        .filter(node -> List.of(states).contains(node.path("state").asText()))
        .map(node -> node.path("name").asText())
        .toList();
  }

  String summary() {
    List<String> members = in("member");
    return "The members are "
        + String.join(", ", members)
        + "."
        + (members.size() % 2 == 0
            ? " An even number bears no more failures than one fewer, so add or remove another."
            : "");
  }
}
