package dev.cenotaph.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The release of Cenotaph that this code belongs to. */
public final class Release {
  /**
   * Such as {@code 0.4.0}. The build takes it from {@code revision} in the root {@code pom.xml}.
   */
  public static final String VERSION = read();

  private Release() {}

  private static String read() {
    try {
      return Resources.toString(Resources.getResource(Release.class, "release.txt"), UTF_8).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
