package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.List;

/** {@code host.json}, which marks a host's bundle: where it belongs, and which nodes it runs. */
record HostFile(int format, String address, String dir, List<String> nodes) {
  static final int FORMAT = 1;

  HostFile {
    checkArgument(format == FORMAT, "this release reads format %s, not %s", FORMAT, format);
  }

  static Path in(Path bundle) {
    return bundle.resolve("host.json");
  }
}
