package dev.cenotaph.kafka.connector;

import static java.util.stream.Collectors.toSet;

import dev.cenotaph.hub.connector.Post;
import dev.cenotaph.hub.connector.StoreFailure;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.Node;

/**
 * A task's way to a view of the topics that the controllers back. Any broker answers from its own
 * copy of their log, and one that is cut off from them goes on as a leader with no error. So the
 * clients know only of brokers that have been seen to follow that log.
 */
final class Contact implements AutoCloseable {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

  /** The controllers give a silent broker up after 9 s. */
  private static final long LAG_NANOS = Duration.ofSeconds(30).toNanos();

  private final Post post;
  private Clients clients;
  private Admin admin;
  private Set<Node> brokers = Set.of();

  Contact(Clients given, Post post) {
    this.post = post;
    clients = given;
    admin = given.admin();
  }

  static QuorumInfo controllers(Admin admin) throws StoreFailure, InterruptedException {
    return Clients.await(
        admin.describeMetadataQuorum().quorumInfo(), "describe the cluster's controllers");
  }

  /** They have every change that the controllers had made before this call. */
  Topics topics(List<String> names) throws StoreFailure, InterruptedException {
    long began = System.nanoTime();
    long mark = controllers(admin).highWatermark();
    while (true) {
      Set<Node> alive =
          Set.copyOf(Clients.await(admin.describeCluster().nodes(), "list the brokers"));
      Set<Integer> current = reached(mark);
      List<Integer> lagging =
          alive.stream().map(Node::id).filter(id -> !current.contains(id)).sorted().toList();
      boolean backed = mark >= 0 && !alive.isEmpty() && lagging.isEmpty();
      if (backed && alive.equals(brokers)) {
        return Topics.describe(admin, names);
      } else if (System.nanoTime() - began > LAG_NANOS) {
        throw new StoreFailure(
            "the brokers " + lagging + " do not follow Kafka's controllers. Mend or stop them",
            /* timedOut= */ true);
      } else if (backed) {
        close();
        brokers = alive;
        clients = clients.through(alive);
        admin = clients.admin();
      } else {
        post.rest(BETWEEN_LOOKS);
      }
    }
  }

  private Set<Integer> reached(long mark) throws StoreFailure, InterruptedException {
    QuorumInfo now = controllers(admin);
    return Stream.concat(now.voters().stream(), now.observers().stream())
        .filter(replica -> replica.logEndOffset() >= mark)
        .map(QuorumInfo.ReplicaState::replicaId)
        .collect(toSet());
  }

  /** A client that was made by earlier ones may still talk to a broker that has been cut off. */
  Clients clients() {
    return clients;
  }

  Admin admin() {
    return admin;
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
