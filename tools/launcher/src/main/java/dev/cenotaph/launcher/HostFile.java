package dev.cenotaph.launcher;

import dev.cenotaph.protocol.Formats;
import java.nio.file.Path;
import java.util.List;

/** {@code host.json}, which marks a host's bundle: where it belongs, and which nodes it runs. */
record HostFile(int format, String address, String dir, List<String> nodes) {
  static final int FORMAT = 1;

  HostFile {
    Formats.check(format, FORMAT);
  }

  static Path in(Path bundle) {
    return bundle.resolve("host.json");
  }
}
