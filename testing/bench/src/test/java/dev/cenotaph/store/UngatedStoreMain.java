package dev.cenotaph.store;

import dev.cenotaph.http.NodeProcess;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.Settings;
import dev.cenotaph.participant.ShardChannel;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.participant.Writes;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.data.Fencing;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * A store node whose writes go straight to its log, to measure what the fence costs. It keeps no
 * promise, so it lives in test code and is in no release.
 */
public final class UngatedStoreMain {
  private UngatedStoreMain() {}

  public static void main(String[] args) {
    NodeProcess.run(
        args,
        node -> StoreServer.start(node, live -> new Bypass(Fencing.of(live), new AtomicLong())));
  }

  /** Keeps only the gate's memory budget, so that the log cannot outrun the engine for ever. */
  private record Bypass(Fencing real, AtomicLong heldBytes) implements Fencing, Gate {
    private static final long WRITE_OVERHEAD_BYTES = 256;

    @Override
    public synchronized <W extends Claim> void write(Writes<W> batch) {
      long bytes = batch.bytes() + WRITE_OVERHEAD_BYTES * batch.writes().size();
      if (heldBytes.get() + bytes > Settings.DEFAULT.memoryBytes()) {
        batch.turnAway(batch.writes(), "The engine is behind");
      } else {
        heldBytes.addAndGet(bytes);
        batch.admit(batch.writes(), 0).thenRun(() -> heldBytes.addAndGet(-bytes));
      }
    }

    @Override
    public <T> CompletableFuture<T> read(Function<ReadFilter, CompletionStage<T>> work) {
      return real.gate().read(work);
    }

    @Override
    public <W extends Claim> CompletableFuture<Void> replay(
        List<W> records, long fencePosition, Function<List<W>, CompletionStage<?>> apply) {
      return real.gate().replay(records, fencePosition, apply);
    }

    @Override
    public String misconfiguration() {
      return real.misconfiguration();
    }

    @Override
    public CompletableFuture<Optional<LogMark>> recordedLog() {
      return real.recordedLog();
    }

    @Override
    public CompletableFuture<Void> recordLog(LogMark mark) {
      return real.recordLog(mark);
    }

    @Override
    public CompletableFuture<Boolean> auditReplay(List<Claim> leftOut) {
      return real.auditReplay(leftOut);
    }

    @Override
    public CompletableFuture<Void> recordLoss() {
      return real.recordLoss();
    }

    @Override
    public CompletableFuture<Long> authorityTime() {
      return real.authorityTime();
    }

    @Override
    public void committed(LogMark mark, boolean soon) {}

    @Override
    public boolean membersKeepWritten() {
      return false;
    }

    @Override
    public CompletableFuture<Void> commitsHeard() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> gatherMarks() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> reportLoss(LogMark lost, boolean beforeThisStart) {
      return real.reportLoss(lost, beforeThisStart);
    }

    @Override
    public List<LogMark> membersMarks() {
      return List.of();
    }

    @Override
    public boolean cutOff() {
      return real.cutOff();
    }

    @Override
    public Gate gate() {
      return this;
    }

    @Override
    public ShardChannel shard() {
      return real.shard();
    }

    @Override
    public Condition condition() {
      return real.condition();
    }

    @Override
    public CompletableFuture<Tombstones> tombstones() {
      return real.tombstones();
    }

    @Override
    public Optional<Tombstones> heldTombstones() {
      return real.heldTombstones();
    }

    @Override
    public CompletableFuture<Void> reportBackups() {
      return real.reportBackups();
    }

    @Override
    public long incarnation() {
      return real.incarnation();
    }

    @Override
    public void open() {
      real.open();
    }

    @Override
    public void close() {
      real.close();
    }
  }
}
