package dev.cenotaph.kafka.connector;

import static java.util.stream.Collectors.joining;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.hub.connector.BackgroundStore;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.hub.connector.Post;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.StoreLevel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;

/** Some topics of one Kafka cluster. */
final class KafkaStore implements BackgroundStore {
  static final Duration LOOK = Duration.ofSeconds(1);

  private static final Duration CHECKS_BEGIN_WITHIN = Duration.ofSeconds(5);
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(250);

  private static final String PROVED =
      "The topics' oldest records were all sent after a hub had seen each partition's leader refuse"
          + " every stamp from before the erasure, and the hub read the header of every record that"
          + " remained. This assumes that no leader's clock has since gone back by two fifths of the"
          + " topics' time limit. Records that have left stay in the brokers' files until their"
          + " segment is deleted. Mirrors and consumers' own state are not covered.";

  private final KafkaSettings settings;
  private final StoreLevel level;
  private final Clients clients;
  private final Prober prober;
  private final Trimmer trimmer;

  /** Those of the view that the prober is trying. Guarded by the prober. */
  private Clients probing;

  KafkaStore(KafkaSettings settings, StoreLevel level) {
    this.settings = settings;
    this.level = level;
    clients = new Clients(settings.client());
    probing = clients;
    trimmer = new Trimmer(settings);
    prober =
        new Prober(
            (topics, stamps) -> Probe.refusals(probing, topics.partitions().keySet(), stamps));
  }

  /** A probe is sent only once, and a topic that has just been made may have no leader yet. */
  @Override
  public void check() throws StoreFailure {
    long began = System.nanoTime();
    while (true) {
      try {
        checkOnce();
        return;
      } catch (StoreFailure e) {
        if (!e.timedOut() || System.nanoTime() - began > CHECKS_BEGIN_WITHIN.toNanos()) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(BETWEEN_CHECKS);
      }
    }
  }

  private void checkOnce() throws StoreFailure {
    try (Admin admin = clients.admin()) {
      Topics topics = Topics.describe(admin, settings.topics());
      if (!topics.faults().isEmpty()) {
        throw new StoreFailure(
            topics.faults().stream()
                .map(fault -> fault.name() + ". " + fault.detail())
                .collect(joining(" ")));
      }
      Contact.controllers(admin);
      Probe.refusals(clients, topics.partitions().keySet(), List.of());
    } catch (KafkaException | InterruptedException e) {
      throw Clients.failure("connect to Kafka", e);
    }
  }

  @Override
  public String evidence() {
    return level == StoreLevel.FENCED
        ? PROVED + " The store's owner has declared that every consumer polls through the gate."
        : PROVED + " Consumers may have read the records until they left.";
  }

  @Override
  public List<String> covered() {
    return settings.topics();
  }

  @Override
  public Optional<FencePoint> closed() {
    return prober.closed();
  }

  /** A tenant that is being replaced may still be watching the same store. */
  @Override
  public void watch(Post post) throws StoreFailure, InterruptedException {
    try (Contact contact = new Contact(clients, post)) {
      while (true) {
        Topics topics = contact.topics(settings.topics());
        synchronized (prober) {
          probing = contact.clients();
          prober.step(topics, post.stamps());
        }
        post.rest(LOOK);
      }
    } catch (KafkaException e) {
      throw Clients.failure("connect to Kafka", e);
    }
  }

  @Override
  public void clean(Job job) throws StoreFailure, InterruptedException {
    try (Contact contact = new Contact(clients, job);
        Cleaner cleaner = new Cleaner(settings, job, prober, trimmer, contact)) {
      cleaner.run();
    } catch (KafkaException e) {
      throw Clients.failure("read the topics", e);
    }
  }
}
