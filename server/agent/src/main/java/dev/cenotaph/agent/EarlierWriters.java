package dev.cenotaph.agent;

import dev.cenotaph.participant.Engine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Keeps out a store in which a write that an earlier incarnation admitted could still land. */
final class EarlierWriters {
  private EarlierWriters() {}

  /**
   * For a store whose clients write through the agent. A mirrored engine judges such a write when
   * it arrives, and one in the node's data folder has no writer but the process that locks it.
   */
  static void requireShutOut(Engine engine, Path dataFolder) throws IOException {
    if (engine.asRemote().isPresent() || engine.asMirrored().isPresent() || hasFile(dataFolder)) {
      return;
    }
    // The progress is kept with the rows, so saving it shows where they are.
    engine.commit(engine.progress());
    if (!hasFile(dataFolder)) {
      throw new IOException(
          "The engine keeps nothing in "
              + dataFolder
              + ", so an earlier process's write could reach its store after an erasure is"
              + " confirmed. Implement RemoteEngine; its method may be empty if no other process"
              + " holds or changes the rows");
    }
  }

  private static boolean hasFile(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.findAny().isPresent();
    }
  }
}
