package dev.cenotaph.hub;

import com.google.common.base.Splitter;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.hub.connector.StoreFailure;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** Hands the calls under {@code /v1/stores/NAME/KIND/} to a store that works in the background. */
record ConnectorRoutes(Tenants tenants, List<String> kinds, Executor threads) {
  /** An empty one, and then v1, stores, the name and the kind. */
  private static final int SEGMENTS_OF_PREFIX = 5;

  void addTo(Routes routes) {
    for (String kind : kinds) {
      routes.delegate("/v1/stores/{store}/" + kind + "/*", call -> hand(kind, call));
    }
  }

  /** A store may block for long, so it gets none of the threads that the gate's calls need. */
  private void hand(String kind, Context call) {
    String path =
        Splitter.on('/')
            .limit(SEGMENTS_OF_PREFIX + 1)
            .splitToList(call.path())
            .get(SEGMENTS_OF_PREFIX);
    call.future(
        () ->
            tenants
                .find(call.pathParam("store"))
                .thenAcceptAsync(
                    tenant -> {
                      if (!tenant
                          .filter(one -> one.listed().getHosting().getKind().equals(kind))
                          .flatMap(Tenant::background)
                          .map(store -> serve(store, path, call))
                          .orElse(false)) {
                        throw new Problem(404, "The hubs serve no such store, or no such call");
                      }
                    },
                    threads));
  }

  private static boolean serve(Background store, String path, Context call) {
    try {
      return store.serve(path, call);
    } catch (StoreFailure e) {
      throw new Problem(503, "The hub cannot use the store: " + e.getMessage());
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }
}
