package dev.cenotaph.participant.contract;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import dev.cenotaph.agent.ExternalStore;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.RemoteEngine;
import dev.cenotaph.participant.Verifier;
import java.io.IOException;

/**
 * The fixture of an {@link ExternalStore} whose data is in a server. As the agent does, it opens
 * the store again after each crash and restore. It needs {@code cenotaph-agent} on the class path.
 */
public abstract class ExternalFixture implements CustodyFixture, RemoteFixture {
  private final ExternalStore.Opener opener;
  private final Closer successors = Closer.create();
  private ExternalStore store;

  protected ExternalFixture(ExternalStore.Opener opener) throws IOException {
    this.opener = opener;
    store = takeCharge(opener);
  }

  private static ExternalStore takeCharge(ExternalStore.Opener opener) throws IOException {
    ExternalStore opened = opener.open();
    RemoteEngine remote = opened.engine().asRemote().orElse(null);
    if (remote != null) {
      remote.shutOutEarlierWriters();
    }
    return opened;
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

  @Override
  public final Engine openSuccessor() throws IOException {
    return successors.register(opener.open()).engine();
  }

  private void reopen() throws IOException {
    store.close();
    store = takeCharge(opener);
  }

  @Override
  public void close() throws IOException {
    successors.close();
    store.close();
  }
}
