package dev.cenotaph.authority.recovery;

import dev.cenotaph.authority.audit.Action;
import dev.cenotaph.authority.audit.AuditMachine;
import dev.cenotaph.authority.audit.FreshKey;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.replication.Replication;
import dev.cenotaph.authority.replication.StoppedGroup;
import dev.cenotaph.authority.state.FenceMachine;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Answer;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The authority's whole state according to one disk or backup, in a working copy. */
final class Image implements Chain, Closeable {
  private final String name;
  private final FenceMachine fences;
  private final AuditMachine audit;
  private LogPosition fenceEnd = LogPosition.NONE;
  private LogPosition auditEnd = LogPosition.NONE;

  Image(String name, Path work, String clusterId) {
    this.name = name;
    fences = new FenceMachine(work.resolve("state"), clusterId);
    audit = new AuditMachine(work.resolve("audit"));
  }

  /** A folder that does not exist gives the empty state. */
  void load(Path raft) throws IOException {
    fenceEnd = new StoppedGroup(raft, Replication.FENCE).replay(fences);
    auditEnd = new StoppedGroup(raft, Replication.AUDIT).replay(audit);
  }

  View view() {
    return fences.read(view -> view).orElseThrow();
  }

  /** Counts the audit group's commands, and so tells which copy of its log goes furthest. */
  long auditIndex() {
    return auditEnd.index();
  }

  /** No term, index or revision in this state is higher. */
  long highestNumber() {
    return Math.max(view().revision(), Math.max(highest(fenceEnd), highest(auditEnd)));
  }

  /** Changes the working copy as a committed command would. */
  void apply(Change.Builder change) {
    Command command =
        Command.newBuilder()
            .setFormat(FenceState.FORMAT)
            .setAtMs(System.currentTimeMillis())
            .addChanges(change)
            .build();
    Outcome outcome =
        Io.call(() -> Answer.parseFrom(fences.apply(0, command.toByteString()))).getOutcomes(0);
    if (outcome.hasConflict()) {
      throw new RecoveryRefusedException(outcome.getConflict());
    }
  }

  void record(Action action) {
    audit.apply(0, action.command());
  }

  /**
   * Adds a new signing key, because the state's own may since have been compromised and replaced.
   */
  void replaceKey(String by) {
    audit.apply(0, FreshKey.after(audit.look(state -> state.notes().keys().size()), by).command());
  }

  void seedFences(NodeConfig node, LogPosition position) throws IOException {
    StoppedGroup.of(node, Replication.FENCE).seed(fences, position);
  }

  void seedAudit(NodeConfig node, LogPosition position) throws IOException {
    StoppedGroup.of(node, Replication.AUDIT).seed(audit, position);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public LogHead head() {
    return view().head();
  }

  @Override
  public LogHead headAt(long position) {
    return view().headAt(position);
  }

  @Override
  public List<Fence> fences(long after, int limit) {
    return view().fences(after, limit);
  }

  @Override
  public void close() {
    fences.close();
    audit.close();
  }

  private static long highest(LogPosition position) {
    return Math.max(position.term(), position.index());
  }
}
