package dev.cenotaph.authority.api;

import com.google.common.collect.Lists;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.state.CopyId;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Alert;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.StoreProgress;
import io.javalin.http.Context;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the alerts that are open. */
final class AlertRoutes {
  private final Controls controls;

  record AlertView(
      String id,
      String type,
      @Nullable String erasureId,
      @Nullable String subject,
      String store,
      String node,
      int attempts,
      String lastError,
      @Nullable String retryAt,
      @Nullable String raisedAt,
      @Nullable FaultView fault) {}

  AlertRoutes(Controls controls) {
    this.controls = controls;
  }

  void addTo(Routes routes) {
    routes.get("/v1/alerts", this::list, Calls.READERS);
  }

  private void list(Context context) {
    Calls.allowParameters(context);
    Bodies.write(context, new Listing<>(Calls.await(controls.read(AlertRoutes::open)), null));
  }

  private static List<AlertView> open(View view) {
    return Lists.reverse(view.controls().saved().getAlertsList()).stream()
        .map(alert -> describe(view, alert))
        .toList();
  }

  private static AlertView describe(View view, Alert alert) {
    if (alert.hasFault()) {
      return describeFault(view, alert);
    }
    StoreProgress none = StoreProgress.getDefaultInstance();
    StoreProgress progress =
        view.erasure(alert.getErasureId())
            .map(erasure -> erasure.getStoresOrDefault(alert.getStore(), none))
            .orElse(none);
    return new AlertView(
        Long.toString(alert.getNumber()),
        "sweep_failing",
        view.ids().textAt(alert.getErasureId()),
        alert.getSubject(),
        alert.getStore(),
        alert.getNode(),
        progress.getAttempts(),
        progress.getLastError(),
        Calls.time(progress.getRetryAtMs()),
        Calls.time(alert.getRaisedAtMs()),
        null);
  }

  /** Gives the fault's latest details, which may be newer than the alert. */
  private static AlertView describeFault(View view, Alert alert) {
    StoreFault fault =
        view.faults(CopyId.of(alert)).stream()
            .filter(now -> StoreFaults.same(now, alert.getFault()))
            .findFirst()
            .orElse(alert.getFault());
    return new AlertView(
        Long.toString(alert.getNumber()),
        "store_fault",
        null,
        null,
        alert.getStore(),
        alert.getNode(),
        0,
        (StoreFaults.sentence(List.of(fault)) + ". " + fault.getDetail()).strip(),
        null,
        Calls.time(alert.getRaisedAtMs()),
        FaultView.of(fault));
  }
}
