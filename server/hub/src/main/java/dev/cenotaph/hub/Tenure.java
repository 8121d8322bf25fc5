package dev.cenotaph.hub;

import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Guest;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One incarnation of a store on this hub, as the saga sees it. */
record Tenure(
    Tenant tenant,
    StoreLevel level,
    StoreWork engine,
    Verifier verifier,
    @Nullable RowScan scan,
    @Nullable GuardPass guards)
    implements Guest {
  /** Its store is not reached yet, but its file is read. */
  static Tenure of(Tenant tenant, Sweeper.Setting setting) throws StoreFailure {
    return of(
        tenant,
        setting,
        tenant.background().isPresent()
            ? StoreRole.BACKGROUND
            : StoreRole.of(setting.opener().open().store(), levelOf(tenant)));
  }

  /** For a store that cannot be used, and whose faults must be reported all the same. */
  static Tenure blind(Tenant tenant, Sweeper.Setting setting) {
    return of(tenant, setting, StoreRole.byDefaultAt(levelOf(tenant)));
  }

  private static Tenure of(Tenant tenant, Sweeper.Setting setting, StoreRole role) {
    LongSupplier clock = tenant.engineLoop()::epochMillis;
    return switch (role) {
      case BACKGROUND -> unguarded(tenant, tenant.background().orElseThrow().newWork(setting));
      case UNFENCED -> unguarded(tenant, new UnfencedSweeper(setting, tenant.directory(), clock));
      case OBJECTS -> unguarded(tenant, new ObjectSweeper(setting));
      case GUARDED -> {
        var sweeper = new Sweeper(setting, new MarkedStore(setting.opener()));
        var inspector =
            new ServiceInspector(sweeper, setting, clock, () -> faultsOf(tenant, sweeper));
        yield new Tenure(
            tenant, levelOf(tenant), sweeper, inspector, sweeper.patrol(), sweeper.guards());
      }
    };
  }

  private static Tenure unguarded(Tenant tenant, StoreWork work) {
    return new Tenure(tenant, levelOf(tenant), work, work, work.patrol(), null);
  }

  private static StoreLevel levelOf(Tenant tenant) {
    return StoreLevel.of(tenant.listed().getHosting());
  }

  /** A service saves it beside its guards. */
  @Override
  public boolean keepsProgress() {
    return guards != null;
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
    return Stream.of(
            faultsOf(tenant),
            sweeper.tables().faults(tenant.loop("tables")),
            sweeper.guards().faults())
        .flatMap(List::stream)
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
