package dev.cenotaph.store.actions;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.v1.NodeAction;
import dev.cenotaph.store.data.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Operators' actions on this node that the audit log has yet to take, one file each. They wait here
 * because a restore is made on a stopped node, and a backup may be wanted most during an outage.
 */
public final class ActionSpool {
  private static final int FORMAT = 1;
  private static final int MAX_WAITING = 1000;
  private static final String SUFFIX = ".json";

  record Saved(int format, String id, NodeAction.Kind kind, String by, long atMs) {
    Saved {
      Formats.check(format, FORMAT);
    }
  }

  private final Path folder;
  private final String store;

  /** The caller holds the node's lock. */
  public ActionSpool(NodeConfig config) {
    folder = Layout.of(config).log().resolve("actions");
    store = Objects.requireNonNull(config.self().store());
  }

  /**
   * Durable on return.
   *
   * @throws IllegalStateException if too many actions are waiting
   */
  public synchronized void save(NodeAction.Kind kind, String by) throws IOException {
    checkState(
        files().size() < MAX_WAITING,
        "%s earlier actions on this node wait to be audited; bring the authority back first",
        MAX_WAITING);
    var saved =
        new Saved(FORMAT, UUID.randomUUID().toString(), kind, by, System.currentTimeMillis());
    DurableFiles.createFolder(folder);
    DurableFiles.replace(folder.resolve(saved.id + SUFFIX), Json.MAPPER.writeValueAsBytes(saved));
  }

  synchronized List<NodeAction> waiting() throws IOException {
    return files().stream()
        .map(file -> Json.read(file, Saved.class))
        .map(
            saved ->
                NodeAction.newBuilder()
                    .setId(saved.id)
                    .setKind(saved.kind)
                    .setBy(saved.by)
                    .setAtMs(saved.atMs)
                    .setStore(store)
                    .build())
        .toList();
  }

  /** Not synced, since an action that is shipped twice is stored once. */
  synchronized void forget(NodeAction shipped) throws IOException {
    Files.deleteIfExists(folder.resolve(shipped.getId() + SUFFIX));
  }

  private List<Path> files() throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.toString().endsWith(SUFFIX)).toList();
    }
  }
}
