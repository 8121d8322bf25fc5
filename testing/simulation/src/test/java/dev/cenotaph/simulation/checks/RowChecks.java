package dev.cenotaph.simulation.checks;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.simulation.store.Row;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.store.Verdict;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Judges what stores tell their clients, by what had been told when the request was sent. */
public final class RowChecks {
  private final World world;
  private final History history;
  private final AuditChecks audit;
  private final ListMultimap<String, Row> acceptedByShard = ArrayListMultimap.create();
  private final Set<Row> declined = new HashSet<>();
  private final Map<Row, Long> firstSent = new HashMap<>();

  public RowChecks(World world, History history, AuditChecks audit) {
    this.world = world;
    this.history = history;
    this.audit = audit;
  }

  /** To be called as writes are sent. The result judges their verdicts. */
  public Consumer<Verdict> writing(StoreHost node, String subject) {
    return judge(node, subject, history.generation(subject), declined::add);
  }

  /**
   * The same, for writes that may arrive more than once. A refusal may be that of the first
   * sending.
   */
  public Consumer<Verdict> resending(StoreHost node, Row first) {
    String subject = first.subject();
    long knownAtFirst = firstSent.computeIfAbsent(first, row -> history.generation(subject));
    return judge(node, subject, knownAtFirst, row -> {});
  }

  /** Expects none of the writes so far to survive. */
  void acceptLoss() {
    acceptedByShard.clear();
    audit.acceptLoss();
  }

  private static String shardOf(StoreHost node) {
    return node.store() + "/" + node.identity().shard() % node.identity().store().shards();
  }

  private Consumer<Verdict> judge(
      StoreHost node, String subject, long knownAtFirst, Consumer<Row> leftNothing) {
    long known = history.generation(subject);
    return verdict -> {
      Row row = verdict.row();
      if (verdict instanceof Verdict.Accepted accepted) {
        world.note("write accepted", node, row);
        world.require(
            row.generation() >= known && row.generation() % 2 == 1 && couldExist(row),
            Promise.NO_WRITE_AFTER_ERASURE,
            "%s accepted %s, sent when generation %d was known",
            node,
            row,
            known);
        if (accepted.lasting()) {
          acceptedByShard.put(shardOf(node), row);
        }
        return;
      }
      if (!(verdict instanceof Verdict.Unknown)) {
        leftNothing.accept(row);
      }
      if (verdict instanceof Verdict.Declined refusal) {
        Reason reason = refusal.refused().getRefusal().getReason();
        world.note("write refused: " + reason, node, row);
        boolean innocent =
            row.generation() == knownAtFirst
                && knownAtFirst % 2 == 1
                && history.untouched(subject, knownAtFirst);
        world.require(
            !innocent || reason == Reason.UNVERIFIED,
            Promise.BYSTANDERS_WRITE,
            "%s refused %s as %s",
            node,
            row,
            reason);
        audit.told(refusal, knownAtFirst);
        if (refusal.refused().getNeverStored()) {
          declined.add(row);
        }
      }
    };
  }

  /** To be called as a read is sent. The result judges its rows, and whether they must be all. */
  public BiConsumer<List<Row>, Boolean> reading(StoreHost node, String subject) {
    long known = history.generation(subject);
    List<Row> written =
        acceptedByShard.get(shardOf(node)).stream()
            .filter(row -> row.subject().equals(subject))
            .toList();
    return (shown, whole) -> {
      world.note("read answered", node, subject, shown);
      for (Row row : shown) {
        world.require(
            row.generation() >= known,
            Promise.NO_READ_AFTER_ERASURE,
            "%s showed %s to a read sent when generation %d was known",
            node,
            row,
            known);
      }
      if (whole) {
        Optional<Row> lost = firstMissing(written, shown);
        world.require(lost.isEmpty(), Promise.NO_WRITE_IS_LOST, "%s did not show %s", node, lost);
      }
    };
  }

  /** An accepted row that the node's engine should hold by now, and does not. */
  public Optional<Row> missingFrom(StoreHost node) {
    StoreHost source = node.primary() == null ? node : node.primary();
    return firstMissing(
        acceptedByShard.get(shardOf(source)).stream()
            .filter(row -> node.serves(row.subject()))
            .toList(),
        node.program().engine().rows().values());
  }

  /** A live row that a node holds, and its primary or another copy does not. */
  public Optional<Row> strayIn(StoreHost node) {
    List<Row> held =
        node.program().engine().rows().values().stream().filter(row -> !row.planted()).toList();
    return node.shard()
        .map(shard -> shard.copies().stream())
        .orElse(Stream.ofNullable(node.primary()))
        .flatMap(other -> firstMissing(held, other.program().engine().rows().values()).stream())
        .findFirst();
  }

  /** Every row passes through a log, so one that was never logged left nothing anywhere. */
  public void checkLog(StoreHost node) {
    Optional<Row> left = node.logs().everLogged().stream().filter(declined::contains).findFirst();
    world.require(left.isEmpty(), Promise.REFUSED_WRITE_LEAVES_NOTHING, "%s logged %s", node, left);
  }

  private boolean couldExist(Row row) {
    return row.generation() == 1 || !history.untouched(row.subject(), row.generation() - 2);
  }

  private Optional<Row> firstMissing(List<Row> written, Collection<Row> found) {
    Set<Row> present = new HashSet<>(found);
    return written.stream()
        .filter(row -> history.untouched(row.subject(), row.generation()) && !present.contains(row))
        .findFirst();
  }
}
