package dev.cenotaph.protocol;

import com.google.common.base.Ascii;
import dev.cenotaph.protocol.v1.Hosting;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a store can prove of an erasure, weakest first. */
public enum StoreLevel {
  /** Its owner says that the subject is erased, and gives a reference. */
  ATTESTED,
  /** It counted zero rows at one moment, and nothing keeps later writes out. */
  COUNTED,
  /**
   * It counted zero rows behind a fence on writes, but shows erased rows until they are removed.
   */
  SEALED,
  /** It counted zero rows behind the fence. */
  FENCED;

  public static Optional<StoreLevel> find(@Nullable String text) {
    return Stream.of(values()).filter(level -> level.text().equals(text)).findFirst();
  }

  public static StoreLevel parse(@Nullable String text) {
    return find(text)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "The level must be fenced, sealed, counted or attested"));
  }

  /** A store with nodes of its own has an empty {@code Hosting}, and is fenced. */
  public static StoreLevel of(Hosting hosting) {
    return hosting.getLevel().isEmpty() ? FENCED : valueOf(Ascii.toUpperCase(hosting.getLevel()));
  }

  public String text() {
    return Ascii.toLowerCase(name());
  }

  public boolean isBelow(StoreLevel other) {
    return compareTo(other) < 0;
  }
}
