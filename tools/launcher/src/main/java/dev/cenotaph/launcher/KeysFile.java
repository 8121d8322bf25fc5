package dev.cenotaph.launcher;

import dev.cenotaph.protocol.Formats;
import java.nio.file.Path;
import java.util.Map;

/**
 * {@code keys.json}: the secrets that are needed to create a node of the cluster. No host's bundle
 * holds it.
 */
record KeysFile(int format, CertificateAuthority ca, Map<String, String> nodeTokens) {
  static final int FORMAT = 1;

  KeysFile {
    Formats.check(format, FORMAT);
  }

  static Path in(Path dir) {
    return dir.resolve("keys.json");
  }

  @Override
  public String toString() {
    return "KeysFile[hidden]";
  }
}
