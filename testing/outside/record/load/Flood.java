package load;

import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import dev.cenotaph.protocol.v1.Row;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The background load of one store: new rows of subjects whom nobody erases. They are too many to
 * record, so it keeps two bits for each, and compares those with what a scan finds.
 */
final class Flood {
  private static final int SUBJECTS = 1_000_000;
  private static final int LONGEST_BACKLOG_S = 1;

  private final StoreClient store;
  private final int longestValue;
  private final BitSet accepted = new BitSet();
  private final BitSet turnedAway = new BitSet();
  private final Map<String, Integer> outcomes = new TreeMap<>();
  private volatile int sent;

  Flood(CenotaphClient client, String name, int longestValue) {
    this.store = client.store(name);
    this.longestValue = longestValue;
  }

  static boolean owns(String subject) {
    return subject.charAt(0) == 'f';
  }

  /** Sends at a steady rate, whatever the answers. */
  void send(double perSecond, BooleanSupplier going) {
    long last = System.nanoTime();
    for (double due = 0; going.getAsBoolean(); LockSupport.parkNanos(1_000_000)) {
      long now = System.nanoTime();
      due = Math.min(due + (now - last) * perSecond / 1e9, perSecond * LONGEST_BACKLOG_S + 1);
      for (last = now; due >= 1; due--) {
        int n = sent++;
        store.tryWrite(Write.put(subject(n), 1, "k" + n, value(n)), outcome -> ended(n, outcome));
      }
    }
  }

  private synchronized void ended(int n, Outcome outcome) {
    String name = outcome.getClass().getSimpleName();
    outcomes.merge(name, 1, Integer::sum);
    if (outcome instanceof Outcome.Accepted) {
      accepted.set(n);
    } else if (!name.equals("Unknown")) {
      turnedAway.set(n);
    }
  }

  synchronized Map<String, Object> summary() {
    return Map.of("sent", sent, "outcomes", new TreeMap<>(outcomes));
  }

  private static String subject(int n) {
    return "f" + (int) Math.pow(SUBJECTS, new SplittableRandom(n).nextDouble(0.3, 1));
  }

  private ByteString value(int n) {
    SplittableRandom random = new SplittableRandom(~n);
    byte[] bytes = new byte[random.nextInt(32, longestValue)];
    random.nextBytes(bytes);
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (i % 4 == 3 ? ' ' : 'a' + (bytes[i] & 15));
    }
    return ByteString.copyFrom(bytes);
  }

  /** The rows that one scan of one shard has found. */
  final class Tally {
    private final BitSet seen = new BitSet();
    private final List<Integer> wrong = new ArrayList<>();
    private final List<Integer> twice = new ArrayList<>();

    void add(Row row) {
      int n = Integer.parseInt(row.getKey().substring(1));
      if (!row.getSubject().equals(subject(n))
          || !row.getValue().isEmpty() && !row.getValue().equals(value(n))) {
        wrong.add(n);
      }
      if (seen.get(n)) {
        twice.add(n);
      }
      seen.set(n);
    }

    Map<String, Object> compare(Predicate<String> inShard) {
      BitSet lost;
      BitSet unwanted;
      synchronized (Flood.this) {
        lost = (BitSet) accepted.clone();
        unwanted = (BitSet) turnedAway.clone();
      }
      lost.andNot(seen);
      unwanted.and(seen);
      return Map.of(
          "seen", seen.cardinality(),
          "lost", some(lost.stream().filter(n -> inShard.test(subject(n))).boxed().toList()),
          "unwanted", some(unwanted.stream().boxed().toList()),
          "wrong", some(wrong),
          "twice", some(twice));
    }
  }

  /** How many there are, and then the first few. */
  private static List<Integer> some(List<Integer> all) {
    List<Integer> some = new ArrayList<>(all.subList(0, Math.min(5, all.size())));
    some.add(0, all.size());
    return some;
  }
}
