package dev.cenotaph.hub;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Loads one connector's jars. Their codecs' native code comes from {@code native/ARCH/} beside
 * them, where the build put it, since the hub's temporary folder may be on a noexec volume.
 */
final class ConnectorLoader extends URLClassLoader {
  static {
    registerAsParallelCapable();
  }

  private final Path natives;

  ConnectorLoader(Path folder, ClassLoader hub) throws IOException {
    super(folder.toString(), jarsIn(folder), hub);
    natives = folder.resolve("native").resolve(System.getProperty("os.arch"));
    if (unpacked("libsnappyjava.so") != null) {
      System.setProperty("org.xerial.snappy.use.systemlib", "true");
    }
  }

  @Override
  protected @Nullable String findLibrary(String name) {
    return unpacked(System.mapLibraryName(name));
  }

  /** Zstandard asks for the library only if it finds no copy in its jar. */
  @Override
  public @Nullable URL findResource(String name) {
    boolean hidden =
        name.endsWith(".so") && unpacked(name.substring(name.lastIndexOf('/') + 1)) != null;
    return hidden ? null : super.findResource(name);
  }

  private @Nullable String unpacked(String file) {
    Path library = natives.resolve(file).toAbsolutePath();
    return Files.isRegularFile(library) ? library.toString() : null;
  }

  private static URL[] jarsIn(Path folder) throws IOException {
    return MoreFiles.listFiles(folder).stream()
        .filter(file -> MoreFiles.getFileExtension(file).equals("jar"))
        .sorted()
        .map(jar -> Io.call(() -> jar.toUri().toURL()))
        .toArray(URL[]::new);
  }
}
