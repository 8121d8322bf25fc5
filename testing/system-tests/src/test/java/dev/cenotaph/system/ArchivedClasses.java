package dev.cenotaph.system;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.Jvm;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The archive that {@code bin/cenotaph} keeps beside its jars, if {@code cenotaph.classes} names
 * it.
 */
final class ArchivedClasses {
  private static final String ARCHIVE = System.getProperty(Jvm.ARCHIVE_PROPERTY);

  private ArchivedClasses() {}

  /**
   * Lets the processes that tests start use it. They inherit this JVM's class path, and an archive
   * serves only a class path that begins with its own.
   */
  static synchronized void leadClassPath() {
    if (ARCHIVE != null) {
      String jars =
          Io.call(() -> MoreFiles.listFiles(Path.of(ARCHIVE).getParent())).stream()
              .map(Path::toString)
              .filter(file -> file.endsWith(".jar"))
              .sorted()
              .collect(Collectors.joining(File.pathSeparator));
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

  /** For a JVM that is no node. */
  static List<String> options() {
    leadClassPath();
    return Jvm.classArchive();
  }
}
