package dev.cenotaph.hub;

import dev.cenotaph.hub.connector.BackgroundStore;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.participant.Host;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link BackgroundStore} on one hub, whether or not that hub sweeps it. Thread-safe. */
final class Background {
  private static final Logger LOG = LoggerFactory.getLogger(Background.class);

  private final Tenant tenant;
  private final Tenant.Commons commons;
  private final MarkedStore.Opener opener;
  private final Shift<Station> watch;
  private volatile @Nullable BackgroundStore watched;
  private volatile @Nullable BackgroundWork work;
  private volatile String logged = "";

  Background(Tenant tenant, Tenant.Commons commons, MarkedStore.Opener opener, String name) {
    this.tenant = tenant;
    this.commons = commons;
    this.opener = opener;
    watch =
        new Shift<>(
            "watch-" + name,
            this,
            store -> {
              watched = store;
              return new Station(this, store);
            },
            post -> post.store().watch(post),
            this::cannotWatch);
  }

  void start() {
    watch.start(threads());
  }

  void end() {
    watch.end();
  }

  private void cannotWatch(StoreFailure failure) {
    if (!failure.toString().equals(logged)) {
      logged = failure.toString();
      LOG.warn("Cannot watch {}: {}", tenant.listed().getName(), logged);
    }
  }

  Tenant tenant() {
    return tenant;
  }

  Host host() {
    return commons.host();
  }

  Gate gate() {
    return commons.gate();
  }

  Executor threads() {
    return commons.threads();
  }

  BackgroundStore open() throws StoreFailure {
    return opener.open().as(BackgroundStore.class);
  }

  @SuppressWarnings("ReferenceEquality") // A changed file gives another object.
  boolean isStill(BackgroundStore store) throws StoreFailure {
    return open() == store;
  }

  /** It does not block. */
  Optional<FencePoint> closed() {
    return Optional.ofNullable(watched).flatMap(BackgroundStore::closed);
  }

  boolean serve(String path, Context call) throws IOException {
    BackgroundStore store = open();
    return Connectors.within(store, () -> store.serve(path, call, new Station(this, store)));
  }

  BackgroundWork newWork(Sweeper.Setting setting) {
    BackgroundWork next = new BackgroundWork(this, setting);
    work = next;
    return next;
  }

  /** An erased subject's rows by the last report, which only the sweeping hub has. */
  long rowsOfErased(String subject) throws StoreFailure {
    BackgroundWork now = work;
    if (now == null) {
      throw BackgroundWork.cannotCount();
    }
    return now.rowsOfErased(subject);
  }
}
