package dev.cenotaph.core;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Runs file operations where a checked exception cannot pass. */
public final class Io {
  private Io() {}

  /** An operation with a result. */
  public interface Call<T> {
    T call() throws IOException;
  }

  /** An operation without one. */
  public interface Action {
    void run() throws IOException;
  }

  public static <T> T call(Call<T> operation) {
    try {
      return operation.call();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void run(Action operation) {
    try {
      operation.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The reverse of {@link #run}, where a caller expects a {@link Disk}'s failure to be checked. */
  public static void checked(Action operation) throws IOException {
    try {
      operation.run();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
