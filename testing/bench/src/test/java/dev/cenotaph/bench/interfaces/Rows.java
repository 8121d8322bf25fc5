package dev.cenotaph.bench.interfaces;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What the cluster is loaded with. A value follows from its subject and key, so any can be checked.
 */
final class Rows {
  static final int SUBJECTS = 100_000;
  static final int VALUE_BYTES = 200;
  static final String COMMON_WORD = "common";
  static final List<String> SKEWED_STORES = List.of("ledger", "warehouse", "search");

  /** The sizes of the subjects to export, in lines, which count the replicas' rows too. */
  static final List<Integer> EXPORT_LINES = List.of(10, 500_000);

  /** The numbers of refused writes of the subjects to audit. */
  static final List<Integer> REFUSALS = List.of(10, 100_000);

  private static final Map<String, Integer> ROWS_PER_TEN_LINES =
      Map.of("ledger", 1, "warehouse", 1, "documents", 1, "search", 2, "queue-payments", 1);
  private static final int VOCABULARY = 50_000;
  private static final int MAX_IN_FLIGHT = 20_000;

  private Rows() {}

  /** Ranks start at 1, the largest subject. */
  static String subject(int rank) {
    return "s" + rank;
  }

  static int count(int rank) {
    return 1 + 80_000 / rank;
  }

  static String key(int row) {
    return "k" + row;
  }

  static String exported(int lines) {
    return "export" + lines;
  }

  static String audited(int refusals) {
    return "audit" + refusals;
  }

  /** The word that only this row holds. */
  static String rareWord(String subject, String key) {
    return subject + key;
  }

  static ByteString value(String subject, String key) {
    String rare = rareWord(subject, key);
    SplittableRandom random = new SplittableRandom(rare.hashCode());
    StringBuilder text = new StringBuilder(COMMON_WORD).append(' ').append(rare);
    while (text.length() < VALUE_BYTES) {
      text.append(" word").append((int) Math.pow(VOCABULARY, random.nextDouble()));
    }
    return ByteString.copyFromUtf8(text.substring(0, VALUE_BYTES));
  }

  static void check(String subject, String key, ByteString value) {
    verify(value(subject, key).equals(value), "Wrong value for %s of %s", key, subject);
  }

  static void loadSkewed(CenotaphClient writer, List<String> stores) throws InterruptedException {
    skewed(writer, stores).drain();
  }

  private static Loader skewed(CenotaphClient writer, List<String> stores)
      throws InterruptedException {
    Loader loader = new Loader(Outcome.Accepted.class);
    for (int rank = 1; rank <= SUBJECTS; rank++) {
      for (String store : stores) {
        loader.put(writer.store(store), subject(rank), count(rank));
      }
    }
    return loader;
  }

  /** Returns the number of rows written. */
  static long load(CenotaphClient writer, CenotaphClient operator) throws InterruptedException {
    Loader accepted = skewed(writer, SKEWED_STORES);
    for (int lines : EXPORT_LINES) {
      for (Map.Entry<String, Integer> share : ROWS_PER_TEN_LINES.entrySet()) {
        accepted.put(writer.store(share.getKey()), exported(lines), share.getValue() * lines / 10);
      }
    }
    accepted.drain();
    Loader refused = new Loader(Outcome.Erased.class);
    for (int refusals : REFUSALS) {
      operator.authority().erase(audited(refusals)).join();
      refused.put(writer.store("ledger"), audited(refusals), refusals);
    }
    refused.drain();
    return accepted.sent;
  }

  /** Sends writes that must all end in one way. */
  private static final class Loader {
    private final Class<? extends Outcome> expected;
    private final Phaser unanswered = new Phaser(1);
    private final AtomicReference<Outcome> wrong = new AtomicReference<>();
    private long sent;

    Loader(Class<? extends Outcome> expected) {
      this.expected = expected;
    }

    void put(StoreClient store, String subject, int rows) throws InterruptedException {
      for (int row = 0; row < rows; row++) {
        unanswered.register();
        store
            .write(Write.put(subject, 1, key(row), value(subject, key(row))))
            .thenAccept(this::end);
        if (++sent % MAX_IN_FLIGHT == 0) {
          drain();
        }
      }
    }

    private void end(Outcome outcome) {
      if (!expected.isInstance(outcome)) {
        wrong.set(outcome);
      }
      unanswered.arriveAndDeregister();
    }

    void drain() {
      unanswered.arriveAndAwaitAdvance();
      verify(wrong.get() == null, "A write ended as %s", wrong.get());
    }
  }
}
