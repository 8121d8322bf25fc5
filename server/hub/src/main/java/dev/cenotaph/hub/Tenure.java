package dev.cenotaph.hub;

import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Guest;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Hosting;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One incarnation of a store on this hub, as the saga sees it. */
record Tenure(
    Tenant tenant, StoreLevel level, StoreWork engine, Verifier verifier, @Nullable RowScan scan)
    implements Guest {
  /** Its store is not reached yet, but its file is read. */
  static Tenure of(Tenant tenant, Sweeper.Setting setting) throws StoreFailure {
    Background background = tenant.background().orElse(null);
    if (background != null) {
      BackgroundWork work = background.newWork(setting);
      return new Tenure(tenant, StoreLevel.of(tenant.listed().getHosting()), work, work, work);
    }
    return of(tenant, setting, setting.opener().open().store() instanceof ObjectStore);
  }

  /** For a store that cannot be used, and whose faults must be reported all the same. */
  static Tenure blind(Tenant tenant, Sweeper.Setting setting) {
    return of(tenant, setting, /* holdsObjects= */ false);
  }

  private static Tenure of(Tenant tenant, Sweeper.Setting setting, boolean holdsObjects) {
    Hosting hosting = tenant.listed().getHosting();
    StoreLevel level = StoreLevel.of(hosting);
    StoreWork work;
    if (level != StoreLevel.FENCED) {
      work = new UnfencedSweeper(setting, tenant.directory(), tenant.engineLoop()::epochMillis);
    } else if (holdsObjects) {
      work = new ObjectSweeper(setting);
    } else {
      work = new Sweeper(setting, new MarkedStore(setting.opener()));
    }
    Verifier verifier =
        work instanceof Sweeper sweeper
            ? new ServiceInspector(
                sweeper, setting, tenant.engineLoop()::epochMillis, () -> faultsOf(tenant, sweeper))
            : work;
    return new Tenure(tenant, level, work, verifier, work.patrol());
  }

  @Override
  public boolean keepsProgress() {
    return engine instanceof Sweeper;
  }

  /** A folder or a guard gives a true generation, so newer rows are kept as in a built-in store. */
  @Override
  public boolean keepsNewerRows() {
    return level == StoreLevel.FENCED && tenant.background().isEmpty();
  }

  @Override
  public void begin(Positions confirmed) {
    engine.begin(confirmed);
  }

  @Override
  public long joinedAt() {
    return tenant.listed().getHosting().getJoinedAt();
  }

  @Override
  public long horizon() {
    return engine.horizon();
  }

  @Override
  public Identity identity() {
    return tenant.identity();
  }

  @Override
  public void announceWith(Announcer announcer) {
    engine.announceWith(announcer);
  }

  @Override
  public void checkHeld() throws IOException {
    engine.check();
  }

  @Override
  public List<StoreFault> faults() {
    return faultsOf(tenant);
  }

  private static List<StoreFault> faultsOf(Tenant tenant, Sweeper sweeper) {
    return Stream.concat(
            faultsOf(tenant).stream(), sweeper.tables().faults(tenant.loop("tables")).stream())
        .toList();
  }

  static List<StoreFault> faultsOf(Tenant tenant) {
    return tenant
        .trouble()
        .map(
            what ->
                StoreFault.newBuilder()
                    .setKind(StoreFault.Kind.FAILED_CALL)
                    .setName("(" + what + ")")
                    .setDetail(
                        "No erasure is confirmed in this store until that is mended. The hub tries again every second.")
                    .build())
        .stream()
        .toList();
  }

  @Override
  public Directives directives() {
    return tenant.listed().getDirectives();
  }

  @Override
  public Loop engineLoop() {
    return tenant.engineLoop();
  }

  @Override
  public Loop newLoop(String name) {
    return tenant.loop(name);
  }
}
