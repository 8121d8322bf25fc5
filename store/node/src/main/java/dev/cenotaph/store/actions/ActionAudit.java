package dev.cenotaph.store.actions;

import dev.cenotaph.protocol.v1.NodeAction;
import java.io.IOException;

/** Records an operator's action before the node takes it. */
public interface ActionAudit {
  /** May block. If it throws, the action must not be taken. */
  void record(NodeAction.Kind kind, String by) throws IOException;
}
