package dev.cenotaph.store.actions;

import dev.cenotaph.http.Problem;
import dev.cenotaph.participant.LiveSpool;
import dev.cenotaph.protocol.v1.NodeAction;
import java.io.IOException;

/** Records an operator's action before the node takes it. */
public interface ActionAudit {
  /** May block. If it throws, the action must not be taken. */
  void record(NodeAction.Kind kind, String by) throws IOException;

  static ActionAudit in(LiveSpool spool) {
    return (kind, by) -> {
      if (!spool.record(LiveSpool.action(kind, by))) {
        throw new Problem(503, "The node's audit spool is full; bring the authority back first");
      }
    };
  }
}
