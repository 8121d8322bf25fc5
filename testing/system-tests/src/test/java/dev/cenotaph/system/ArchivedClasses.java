package dev.cenotaph.system;

import com.google.common.base.Splitter;
import dev.cenotaph.core.Io;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
      // A jar that is there twice would make Logback print a warning.
      Stream<String> others =
          Splitter.on(File.pathSeparator)
              .omitEmptyStrings()
              .splitToStream(System.getProperty("java.class.path"))
              .filter(
                  entry ->
                      !entry.endsWith(".jar") || !jars.contains("/" + new File(entry).getName()));
      System.setProperty(
          "java.class.path",
          Stream.concat(Stream.of(jars), others).collect(Collectors.joining(File.pathSeparator)));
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
