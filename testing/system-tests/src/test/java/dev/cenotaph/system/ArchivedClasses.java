package dev.cenotaph.system;

import dev.cenotaph.core.Io;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The archive of {@code .ci/archive-classes}, if {@code system.archive} names its folder. */
final class ArchivedClasses {
  private static final String FOLDER = System.getProperty("system.archive");

  private ArchivedClasses() {}

  /**
   * Lets the processes that tests start use it. They inherit this JVM's class path, and an archive
   * serves only a class path that begins with its own.
   */
  static synchronized void leadClassPath() {
    if (FOLDER != null) {
      String jars = Io.call(() -> Files.readString(Path.of(FOLDER, "classpath"))).strip();
      String inherited = System.getProperty("java.class.path");
      if (!inherited.startsWith(jars)) {
        System.setProperty("java.class.path", jars + File.pathSeparator + inherited);
      }
    }
  }

  /** For a JVM that is no node. Nodes get the same option from {@code CENOTAPH_NODE_OPTS}. */
  static List<String> options() {
    leadClassPath();
    return FOLDER == null
        ? List.of()
        : List.of("-XX:SharedArchiveFile=" + Path.of(FOLDER, "classes.jsa"));
  }
}
