package dev.cenotaph.redis;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.cenotaph.agent.Agent;
import dev.cenotaph.agent.BarrierRequests;
import dev.cenotaph.agent.SharedStore;
import dev.cenotaph.http.Node;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A Redis or Valkey database, as its agent sees it. */
public final class RedisStore implements SharedStore, BarrierRequests {
  /** So a page takes a fraction of a second, however large the database. */
  private static final int PAGE_STEPS = 100;

  private final Server server;
  private final KeyPattern pattern;
  private final RedisEngine engine;
  private final KeyScan scan;
  private final ListedKeys listedKeys;
  private final RedisConfig config;

  private RedisStore(Server server, RedisConfig config) {
    this.config = config;
    this.server = server;
    pattern = config.keys();
    DoubtfulKeys doubts = new DoubtfulKeys(server, config);
    scan = new KeyScan(server, pattern, doubts);
    engine = new RedisEngine(server, pattern, scan::askForPass);
    listedKeys = new ListedKeys(server, pattern, doubts);
  }

  /** Starts a node's agent for the database. */
  public static Closeable startAgent(Node node, RedisConfig config) throws IOException {
    checkArgument(node.config().self().store() != null, "That is an authority node's node.json");
    Identity self = Identity.of(node.config());
    checkArgument(
        self.store().shards() == 1,
        "A Redis store has one shard; list each server as a store of its own");
    return Agent.start(node, () -> open(config, self.node(), self.clusterId()));
  }

  static RedisStore open(RedisConfig config, String node, String cluster) throws IOException {
    Server server = new Server(config.connect(), new Server.Setup(node, cluster, config.pattern()));
    try {
      RedisAccess.check(server, config.keys());
      server.inspect();
      return new RedisStore(server, config);
    } catch (IOException e) {
      server.close();
      throw e;
    }
  }

  @Override
  public RedisEngine engine() {
    return engine;
  }

  @Override
  public Verifier verifier() {
    return scan;
  }

  @Override
  public Custody custody() {
    return new Custody(scan, new FileRewrite(server, config), new NotedBackups(server));
  }

  @Override
  public void check() throws IOException {
    server.step("now");
  }

  @Override
  public List<String> takeRequests() throws IOException {
    return server.unguarded(redis -> new BarrierMail(redis).awaitRequests());
  }

  @Override
  public void answerRequests(List<String> names, long position) throws IOException {
    server.unguarded(
        redis -> {
          new BarrierMail(redis).answer(names, position);
          return names;
        });
  }

  @Override
  public void beat() throws IOException {
    server.step("beat");
  }

  @Override
  public String lastBeat() throws IOException {
    return server.lastBeat();
  }

  @Override
  public String address() {
    return config.url().replaceFirst("//.*@", "//");
  }

  @Override
  public Optional<String> lineage() {
    return Optional.of(server.claim().lineage());
  }

  /**
   * A page ends where a SCAN does, so it may pass the limit. It is empty if the subject has no key
   * in the stretch that one call covers.
   */
  @Override
  public RowPage list(String subject, String cursor, int limit) throws IOException {
    checkArgument(cursor.matches("\\d{0,18}"), "The cursor is malformed");
    RowPage.Builder rows = RowPage.newBuilder();
    long bytes = 0;
    int steps = 0;
    ListedKeys.Walk walk = listedKeys.from(subject, cursor.isEmpty() ? Server.START : cursor);
    do {
      for (String name : walk.next(Server.stride(limit, steps))) {
        Row row = row(subject, name, Limits.VALUE_BYTES - bytes).orElse(null);
        if (row != null) {
          bytes += row.getSize();
          rows.addRows(row);
        }
      }
    } while (!walk.ended() && rows.getRowsCount() <= limit / 2 && ++steps < PAGE_STEPS);
    if (!walk.ended()) {
      rows.setNext(walk.pause());
    }
    return rows.build();
  }

  @Override
  public Optional<Row> get(String subject, String key) throws IOException {
    return row(subject, pattern.nameOf(subject, key), Long.MAX_VALUE);
  }

  /** A value of more than {@code room} bytes stays on the server, and the row has only its size. */
  private Optional<Row> row(String subject, String name, long room) throws IOException {
    List<String> found = server.step("value", List.of(name), List.of(Long.toString(room), subject));
    if (!found.isEmpty() && Long.parseLong(found.get(0)) == Server.IN_DOUBT) {
      throw new IOException(DoubtfulKeys.UNDATED);
    }
    return found.isEmpty()
        ? Optional.empty()
        : Optional.of(
            Row.newBuilder()
                .setSubject(subject)
                .setKey(pattern.keyOf(subject, name))
                .setGeneration(Long.parseLong(found.get(0)))
                .setValue(ByteString.copyFrom(found.get(2), ISO_8859_1))
                .setSize(Long.parseLong(found.get(1)))
                .build());
  }

  @Override
  public List<RefusalBatch> refusals() throws IOException {
    List<RefusalBatch.Builder> batches = new ArrayList<>();
    for (String line : server.step("refusals", Integer.toString(Server.STEP_KEYS))) {
      List<String> event = Splitter.on(' ').limit(7).splitToList(line);
      long bootId = Long.parseLong(event.get(0));
      if (batches.isEmpty() || batches.get(batches.size() - 1).getBootId() != bootId) {
        batches.add(RefusalBatch.newBuilder().setBootId(bootId));
      }
      batches
          .get(batches.size() - 1)
          .addRefusals(
              Refusal.newBuilder()
                  .setSequence(Long.parseLong(event.get(1)))
                  .setReason(Reason.valueOf(event.get(2)))
                  .setExpectedGeneration(Long.parseLong(event.get(3)))
                  .setObservedGeneration(Long.parseLong(event.get(4)))
                  .setAtMs(Long.parseLong(event.get(5)))
                  .setSubject(event.get(6)));
    }
    return batches.stream().map(RefusalBatch.Builder::build).toList();
  }

  @Override
  public void forget(RefusalBatch shipped) throws IOException {
    long last = shipped.getRefusals(shipped.getRefusalsCount() - 1).getSequence();
    server.step(
        "forget",
        List.of(Script.receipt(shipped.getBootId())),
        List.of(Long.toString(shipped.getBootId()), Long.toString(last)));
  }

  @Override
  public void close() {
    server.close();
  }
}
