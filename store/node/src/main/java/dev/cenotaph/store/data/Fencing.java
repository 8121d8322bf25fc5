package dev.cenotaph.store.data;

import dev.cenotaph.participant.Claim;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.participant.LiveParticipant;
import dev.cenotaph.participant.LogMarks;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.participant.ShardChannel;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.replication.LogRegistry;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a store needs of its participant. */
public interface Fencing extends LogRegistry, AutoCloseable {
  /** Starts a new incarnation around an engine. */
  interface Starter {
    Fencing start(CopyContext copy, LiveParticipant.Store store);
  }

  Gate gate();

  ShardChannel shard();

  Condition condition();

  /** If the condition is {@link Condition#MISCONFIGURED}, what is wrong. */
  @Nullable String misconfiguration();

  /** See {@link Participant#crowded}. */
  default boolean crowded() {
    return false;
  }

  /** Whether it has been without the authority for so long that it can only refuse. */
  boolean cutOff();

  /** Completes once they include every erasure acknowledged before the call. */
  CompletableFuture<Tombstones> tombstones();

  /** See {@link Participant#heldTombstones}. */
  Optional<Tombstones> heldTombstones();

  /** How many fences the node holds. Throws if the authority has disowned them or the node. */
  default long heldPosition() throws IOException {
    return heldTombstones()
        .orElseThrow(() -> new IOException("The node is " + condition()))
        .position();
  }

  /** See {@link Participant#reportBackups}. */
  CompletableFuture<Void> reportBackups();

  /** See {@link Participant#auditReplay}. */
  CompletableFuture<Boolean> auditReplay(List<Claim> leftOut);

  /** See {@link LogMarks#recordLoss}. */
  CompletableFuture<Void> recordLoss();

  /** See {@link LogMarks#committed}. */
  void committed(LogMark mark, boolean soon);

  /** See {@link LogMarks#membersKeepWritten}. */
  boolean membersKeepWritten();

  /** See {@link LogMarks#commitsHeard}. */
  CompletableFuture<Void> commitsHeard();

  /** See {@link LogMarks#gatherMarks}. */
  CompletableFuture<Void> gatherMarks();

  /** See {@link LogMarks#membersMarks}. */
  List<LogMark> membersMarks();

  /** See {@link LogMarks#reportLoss}. */
  CompletableFuture<Void> reportLoss(LogMark lost, boolean beforeThisStart);

  /** See {@link Participant#authorityTime}. */
  CompletableFuture<Long> authorityTime();

  /** Lets the node serve. Until then only replays pass the gate. */
  void open();

  @Override
  void close();

  static Fencing of(LiveParticipant live) {
    return new Fencing() {
      @Override
      public Gate gate() {
        return live.participant().gate();
      }

      @Override
      public ShardChannel shard() {
        return live.participant().shard();
      }

      @Override
      public Condition condition() {
        return live.participant().condition();
      }

      @Override
      public @Nullable String misconfiguration() {
        return live.participant().misconfiguration();
      }

      @Override
      public CompletableFuture<Optional<LogMark>> recordedLog() {
        return live.participant().logMarks().atStart();
      }

      @Override
      public CompletableFuture<Void> recordLog(LogMark mark) {
        return live.participant().logMarks().record(mark);
      }

      @Override
      public CompletableFuture<Boolean> auditReplay(List<Claim> leftOut) {
        return live.participant().auditReplay(leftOut);
      }

      @Override
      public CompletableFuture<Void> recordLoss() {
        return live.participant().logMarks().recordLoss();
      }

      @Override
      public CompletableFuture<Long> authorityTime() {
        return live.participant().authorityTime();
      }

      @Override
      public void committed(LogMark mark, boolean soon) {
        live.participant().logMarks().committed(mark, soon);
      }

      @Override
      public boolean membersKeepWritten() {
        return live.participant().logMarks().membersKeepWritten();
      }

      @Override
      public CompletableFuture<Void> commitsHeard() {
        return live.participant().logMarks().commitsHeard();
      }

      @Override
      public CompletableFuture<Void> gatherMarks() {
        return live.participant().logMarks().gatherMarks();
      }

      @Override
      public CompletableFuture<Void> reportLoss(LogMark lost, boolean beforeThisStart) {
        return live.participant().logMarks().reportLoss(lost, beforeThisStart);
      }

      @Override
      public List<LogMark> membersMarks() {
        return live.participant().logMarks().membersMarks();
      }

      @Override
      public boolean crowded() {
        return live.participant().crowded();
      }

      @Override
      public boolean cutOff() {
        return live.participant().cutOff();
      }

      @Override
      public CompletableFuture<Tombstones> tombstones() {
        return live.tombstones();
      }

      @Override
      public Optional<Tombstones> heldTombstones() {
        return live.participant().heldTombstones();
      }

      @Override
      public CompletableFuture<Void> reportBackups() {
        return live.participant().reportBackups();
      }

      @Override
      public long incarnation() {
        return live.participant().status().incarnation();
      }

      @Override
      public void open() {
        live.participant().open();
      }

      @Override
      public void close() {
        live.close();
      }
    };
  }
}
