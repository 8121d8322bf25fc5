package dev.cenotaph.hub;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Routes;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.protocol.FenceModes;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.LocalFence;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells a service's process whether its database has every fence that has been acknowledged, or may
 * yet be on a report that is under way. That is every fence behind a barrier.
 */
record VouchRoute(GateRoute stores, Gate gate, FenceLog fences) {
  /** {@code needs} is from an earlier answer, if the database's server and epoch are the same. */
  record Request(@Nullable Long epoch, @Nullable Long guarded, @Nullable Long needs) {}

  /**
   * {@code needs} spares a busy cluster's services from chasing the end of the log. The process
   * itself compares {@code server} with its own.
   */
  record Answer(boolean vouched, @Nullable Long needs, @Nullable String server) {}

  void addTo(Routes routes) {
    routes.post("/v1/stores/{store}/vouch", this::vouch, Role.WRITER);
  }

  private void vouch(Context context) throws IOException {
    Request request = Bodies.read(context, Request.class);
    long epoch = given(request.epoch, "epoch");
    long guarded = given(request.guarded, "guarded");
    long atMost = request.needs == null ? Long.MAX_VALUE : given(request.needs, "needs");
    stores.answer(
        context,
        tenant ->
            gate.read(
                filter ->
                    CompletableFuture.completedFuture(judge(tenant, epoch, guarded, atMost))));
  }

  private Answer judge(Tenant tenant, long epoch, long guarded, long atMost) {
    LocalFence order = tenant.listed().getDirectives().getLocalFence();
    if (!FenceModes.isLocal(epoch) || epoch != order.getEpoch() || !order.hasAwaitedFrom()) {
      return new Answer(false, null, null);
    }
    long needs = Math.min(atMost, Math.max(fences.position(), order.getAwaitedFrom()));
    return new Answer(
        Guarded.position(guarded, fences) >= needs, needs, Strings.emptyToNull(order.getServer()));
  }

  private static long given(@Nullable Long number, String name) {
    checkArgument(number != null && number >= 0, "\"%s\" must be a whole number", name);
    return number;
  }
}
