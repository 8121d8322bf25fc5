package dev.cenotaph.launcher;

import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The files that tell the hubs on this machine where their stores are. */
public final class HubFiles {
  private HubFiles() {}

  public static void write(Layout layout, String store, Object settings) throws IOException {
    for (Path folder : folders(layout)) {
      Secrets.createFolder(folder);
      Secrets.write(folder.resolve(store + ".json"), settings);
    }
  }

  public static void delete(Layout layout, String store) throws IOException {
    for (Path folder : folders(layout)) {
      Files.deleteIfExists(folder.resolve(store + ".json"));
    }
  }

  /** The file that the first hub has for a store, which may not exist. */
  public static Path first(Layout layout, String store) {
    return folders(layout).get(0).resolve(store + ".json");
  }

  private static List<Path> folders(Layout layout) {
    return layout.nodes().stream()
        .map(layout::spec)
        .filter(NodeSpec::hub)
        .map(Hubs::storesFolder)
        .toList();
  }
}
