package dev.cenotaph.hub;

import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.Guest;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.util.List;

/** One incarnation of a store on this hub, as the saga sees it. */
record Tenure(Tenant tenant, MarkedStore store, Sweeper engine, RowScan scan) implements Guest {
  static Tenure of(Tenant tenant, Sweeper.Setting setting) {
    MarkedStore store = new MarkedStore(setting.opener());
    Sweeper sweeper = new Sweeper(setting, store);
    return new Tenure(
        tenant, store, sweeper, new Recount(sweeper, setting.fences(), setting.horizon()));
  }

  @Override
  public Identity identity() {
    return tenant.identity();
  }

  @Override
  public Verifier verifier() {
    return engine;
  }

  @Override
  public void checkHeld() throws IOException {
    store.check();
  }

  @Override
  public List<StoreFault> faults() {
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
