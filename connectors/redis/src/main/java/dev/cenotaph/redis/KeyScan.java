package dev.cenotaph.redis;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.protocol.Generations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * The verifier and the patrol. Each walks every key under the prefix with a cursor of its own, and
 * reads the subject from the key's name. SCAN may repeat a key, so a count can be high, never low.
 */
final class KeyScan implements Verifier, RowScan {
  private final Server server;
  private final KeyPattern pattern;
  private final DoubtfulKeys doubts;
  private final AtomicBoolean passWanted = new AtomicBoolean();

  KeyScan(Server server, KeyPattern pattern, DoubtfulKeys doubts) {
    this.doubts = doubts;
    this.server = server;
    this.pattern = pattern;
  }

  @Override
  public long[] count(List<Target> targets) throws IOException {
    ListMultimap<String, Integer> wanted = ArrayListMultimap.create();
    for (int i = 0; i < targets.size(); i++) {
      wanted.put(targets.get(i).subject(), i);
    }
    doubts.requireNoneKnown(wanted.keySet());
    Set<String> spelledInTwoWays = doubts.spelledInTwoWays(wanted.keySet());
    Map<String, String> doubted = new HashMap<>();
    long[] counts = new long[targets.size()];
    String cursor = Server.START;
    do {
      Server.Page page = server.scan(cursor, pattern.everyone(), Server.STEP_KEYS);
      doubted.putAll(doubts.unencoded(page.names(), spelledInTwoWays));
      for (Row row : rows(page, wanted::containsKey, doubted)) {
        for (int index : wanted.get(row.subject())) {
          counts[index] += row.generation() <= targets.get(index).throughGeneration() ? 1 : 0;
        }
      }
      cursor = page.next();
    } while (!cursor.equals(Server.START));
    doubts.requireNone(doubted);
    return counts;
  }

  /** Has the patrol run soon, so that an erasure with keys in doubt becomes partial. */
  void askForPass() {
    passWanted.set(true);
  }

  @Override
  public boolean wantsPass(boolean scheduled) {
    return passWanted.getAndSet(false) || scheduled;
  }

  /** The server hashes keys differently after a restart, so an older cursor starts over. */
  @Override
  public Stretch scan(String cursor, int limit) throws IOException {
    checkArgument(cursor.matches("|\\p{XDigit}{40}:\\d{1,18}"), "The cursor is malformed");
    String runId = server.claim().runId();
    String from = cursor.startsWith(runId) ? cursor.substring(runId.length() + 1) : Server.START;
    Server.Page page = server.scan(from, pattern.everyone(), limit);
    List<Row> rows = rows(page, subject -> true, new HashMap<>());
    if (page.last()) {
      return Stretch.last(rows);
    }
    // A cursor counts upwards with its bits reversed.
    double covered = (double) (Long.reverse(Long.parseLong(page.next())) >>> 32) / (1L << 32);
    String next = runId + ":" + page.next();
    return new Stretch(rows, next, next, covered);
  }

  @Override
  public long remove(List<Row> rows) throws IOException {
    long removed = 0;
    boolean inDoubt = false;
    for (List<Row> part : Lists.partition(rows, Server.STEP_KEYS)) {
      Sweeper.Removal removal = Sweeper.remove(server, part.stream().map(KeyScan::doomed).toList());
      removed += removal.gone().size();
      inDoubt |= !removal.inDoubt().isEmpty();
    }
    if (inDoubt) {
      throw new IOException(DoubtfulKeys.UNDATED);
    }
    return removed;
  }

  private static Sweeper.Doomed doomed(Row row) {
    return new Sweeper.Doomed(
        row.locator().toString(ISO_8859_1), new Target(row.subject(), row.generation()));
  }

  /** A key in doubt is given as one of the first generation, and is put in {@code doubted} too. */
  private List<Row> rows(Server.Page page, Predicate<String> wanted, Map<String, String> doubted)
      throws IOException {
    List<String> names = new ArrayList<>();
    List<String> subjects = new ArrayList<>();
    for (String name : page.names()) {
      String subject = pattern.subjectOf(name);
      if (subject != null && wanted.test(subject)) {
        names.add(name);
        subjects.add(subject);
      }
    }
    long[] generations = server.generations(names, subjects);
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < generations.length; i++) {
      if (generations[i] == Server.IN_DOUBT) {
        doubted.put(subjects.get(i), names.get(i));
        generations[i] = Generations.FIRST;
      }
      if (generations[i] > 0) {
        ByteString locator = ByteString.copyFrom(names.get(i), ISO_8859_1);
        rows.add(new Row(subjects.get(i), generations[i], locator));
      }
    }
    return rows;
  }
}
