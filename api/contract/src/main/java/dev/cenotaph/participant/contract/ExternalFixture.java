package dev.cenotaph.participant.contract;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.agent.ExternalStore;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.Verifier;
import java.io.IOException;

/**
 * The fixture of an {@link ExternalStore} whose data is in a server. As the agent does, it opens
 * the store again after each crash and restore. It needs {@code cenotaph-agent} on the class path.
 */
public abstract class ExternalFixture implements CustodyFixture {
  private final ExternalStore.Opener opener;
  private ExternalStore store;

  protected ExternalFixture(ExternalStore.Opener opener) throws IOException {
    this.opener = opener;
    store = opener.open();
  }

  /** Kills the server, and starts it again. */
  protected abstract void crashServer() throws Exception;

  /** Replaces the server's data with the latest backup. */
  protected abstract void restoreServer() throws Exception;

  @Override
  public final Engine engine() {
    return store.engine();
  }

  @Override
  public final Verifier verifier() {
    return store.verifier();
  }

  @Override
  public final Custody custody() {
    return requireNonNull(store.custody(), "With no Custody, extend EngineContract instead");
  }

  @Override
  public final void crash() throws Exception {
    crashServer();
    reopen();
  }

  @Override
  public final void restore() throws Exception {
    restoreServer();
    reopen();
  }

  private void reopen() throws IOException {
    store.close();
    store = opener.open();
  }

  @Override
  public void close() throws IOException {
    store.close();
  }
}
