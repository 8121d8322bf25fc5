package dev.cenotaph.http;

import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a save until it succeeds, since the authority sends no news twice. Only for the loop. */
final class InsistentSave implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(InsistentSave.class);
  private static final Duration RETRY = Duration.ofMillis(250);

  private final Loop loop;
  private final String what;
  private final Io.Action saveNewest;
  private boolean failing;

  InsistentSave(Loop loop, String what, Io.Action saveNewest) {
    this.loop = loop;
    this.what = what;
    this.saveNewest = saveNewest;
  }

  @Override
  public void run() {
    if (!failing) {
      attempt();
    }
  }

  private void attempt() {
    try {
      saveNewest.run();
      failing = false;
    } catch (IOException | UncheckedIOException e) {
      if (!failing) {
        LOG.error("Cannot save {}, and will keep trying", what, e);
      }
      failing = true;
      loop.schedule(RETRY, this::attempt);
    }
  }
}
