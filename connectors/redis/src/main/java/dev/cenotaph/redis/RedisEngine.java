package dev.cenotaph.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.MirroredEngine;
import dev.cenotaph.participant.RemoteEngine;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.MirrorPage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The server judges and stores a write in one step, so a sweep has no writers to wait for. */
public final class RedisEngine implements MirroredEngine, RemoteEngine {
  private static final String UNMARKED_THROUGH = "unmarked_through";

  private final Server server;
  private final Sweeper sweeper;
  private final ReopeningSweep reopenings;
  private volatile Positions progress = Positions.NONE;
  private volatile String unmarkedThrough = "";
  private volatile boolean loaded;

  RedisEngine(Server server, KeyPattern pattern, Runnable onDoubt) {
    this.server = server;
    sweeper = new Sweeper(server, pattern);
    reopenings = new ReopeningSweep(server, pattern, onDoubt);
  }

  @Override
  public void shutOutEarlierWriters() throws IOException {
    server.takeOver();
    new LogHistory(server).note();
    progress = server.positions("progress");
    List<String> found = server.step("read", UNMARKED_THROUGH, "loaded");
    unmarkedThrough = found.get(0);
    loaded = !found.get(1).isEmpty();
    trustMarks();
  }

  /** Nothing shows how old the file or the replica was from which data has been loaded. */
  @Override
  public boolean mayHaveLostRows() {
    return loaded;
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    return sweeper.sweep(targets, limit);
  }

  /**
   * A snapshot or an append-only file that has this also has the sweeps before it. If a crash loses
   * it, the next incarnation is quarantined, as after a restore.
   */
  @Override
  public void commit(Positions saved) throws IOException {
    server.save("progress", saved);
    progress = saved;
    trustMarks();
  }

  /** Tombstones that were installed with no mark need none once they have all been swept. */
  private void trustMarks() throws IOException {
    if (!unmarkedThrough.isEmpty()
        && progress.containsAll(Positions.range(1, Long.parseLong(unmarkedThrough)))) {
      server.step("unmark", UNMARKED_THROUGH, unmarkedThrough);
      unmarkedThrough = "";
    }
  }

  @Override
  public Positions progress() {
    return progress;
  }

  @Override
  public LogHead installed() throws IOException {
    List<String> head = server.step("read", "position", "hash");
    return LogHead.newBuilder()
        .setPosition(Long.parseLong(head.get(0)))
        .setHash(ByteString.copyFrom(head.get(1), ISO_8859_1))
        .build();
  }

  @Override
  public MirrorPage listInstalled(String cursor) throws IOException {
    List<String> answer =
        server.step(
            "fences", cursor.isEmpty() ? Server.START : cursor, Integer.toString(Server.STEP_KEYS));
    MirrorPage.Builder page =
        MirrorPage.newBuilder().setNext(answer.get(0).equals(Server.START) ? "" : answer.get(0));
    for (int i = 1; i < answer.size(); i += 2) {
      page.addEntriesBuilder()
          .setSubject(answer.get(i).substring("f:".length()))
          .setGeneration(Long.parseLong(answer.get(i + 1)));
    }
    return page.build();
  }

  @Override
  public void install(List<Fence> fences, LogHead through) throws IOException {
    for (List<Fence> part : Lists.partition(fences, Server.STEP_KEYS)) {
      List<String> pairs = new ArrayList<>();
      for (Fence fence : part) {
        pairs.add(fence.getSubject());
        pairs.add(Long.toString(fence.getGeneration()));
      }
      server.step("fence", List.of(), pairs);
    }
    server.step(
        "reached", Long.toString(through.getPosition()), through.getHash().toString(ISO_8859_1));
  }

  /**
   * The lease has a start too, so that a clock that is set back before it ends it. Its lead is how
   * far the server's clock is ahead of the agent's, for apps that start from their own time of day.
   */
  @Override
  public void grant(Supplier<Duration> left) throws IOException {
    long ownMs = System.currentTimeMillis();
    List<String> began = server.step("begin_lease");
    String nowMs = began.get(0);
    long tillMs = Long.parseLong(nowMs) + left.get().toMillis();
    server.step(
        "save",
        "lease_from",
        nowMs,
        "lease_till",
        Long.toString(tillMs),
        "lease_lead",
        Long.toString(Math.max(0, Long.parseLong(nowMs) - ownMs)),
        "lease_began",
        began.get(1) + " " + nowMs);
  }

  @Override
  public void conceal() {
    try {
      reopenings.advance();
    } catch (IOException e) {
      // The marks keep those keys hidden until a later turn.
    }
  }

  @Override
  public void revoke() throws IOException {
    server.step("revoke");
  }
}
