package dev.cenotaph.store.actions;

import com.fasterxml.jackson.core.JacksonException;
import com.google.common.io.MoreFiles;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.participant.LiveSpool;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.v1.NodeAction;
import dev.cenotaph.store.data.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The migration of unshipped actions from format 1, a JSON file each, into the audit spool. */
public final class ActionFiles {
  private static final int FORMAT = 1;

  record Saved(
      int format,
      @Nullable String id,
      NodeAction.@Nullable Kind kind,
      @Nullable String by,
      long atMs) {}

  private ActionFiles() {}

  /** Before the spool is opened. A crash repeats it, and the audit log keeps each action once. */
  public static void moveToSpool(NodeConfig config) throws IOException {
    Layout layout = Layout.of(config);
    Path folder = layout.log().resolve("actions");
    if (!Files.exists(folder)) {
      return;
    }
    for (Path file : MoreFiles.listFiles(folder)) {
      // Any other file is a draft, whose action was never taken.
      if (MoreFiles.getFileExtension(file).equals("json")) {
        byte[] bytes = Files.readAllBytes(file);
        NodeAction action = parse(bytes);
        if (action == null) {
          LiveSpool.leaveDamaged(config, layout.auditSpool(), bytes);
        } else {
          LiveSpool.leave(config, layout.auditSpool(), action);
        }
      }
    }
    FileTrees.delete(folder);
  }

  private static @Nullable NodeAction parse(byte[] bytes) throws IOException {
    Saved saved;
    try {
      saved = Json.MAPPER.readValue(bytes, Saved.class);
    } catch (JacksonException damaged) {
      return null;
    }
    if (saved == null || saved.id == null || saved.kind == null || saved.by == null) {
      return null;
    }
    Formats.check(saved.format, FORMAT);
    return NodeAction.newBuilder()
        .setId(saved.id)
        .setKind(saved.kind)
        .setBy(saved.by)
        .setAtMs(saved.atMs)
        .build();
  }
}
