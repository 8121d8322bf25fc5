package dev.cenotaph.hub;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Routes;
import dev.cenotaph.hub.connector.ObjectStore.Folder;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.config.Role;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives apps signed URLs for a bucket's objects, and lists and deletes them, all behind the gate.
 */
record ObjectRoutes(GateRoute gate, DownloadRoute downloads) {
  record Change(@Nullable String subject, @Nullable Long generation, @Nullable String name) {
    Folder folder() {
      return new Folder(GateRoute.subject(subject), GateRoute.generation(generation));
    }
  }

  record Wanted(@Nullable String subject, @Nullable String name) {}

  record Download(String url, long generation) {}

  record Browse(@Nullable String subject, @Nullable String cursor) {}

  record Names(List<String> names, @Nullable String next, long generation) {}

  void addTo(Routes routes) {
    routes.post("/v1/stores/{store}/uploads", this::upload, Role.WRITER);
    routes.post("/v1/stores/{store}/deletes", this::delete, Role.WRITER);
    routes.post("/v1/stores/{store}/downloads", this::download, Role.WRITER);
    routes.post("/v1/stores/{store}/lists", this::list, Role.WRITER);
  }

  private void upload(Context context) throws IOException {
    Change change = Bodies.read(context, Change.class);
    Folder folder = change.folder();
    String name = name(change.name);
    gate.answer(context, tenant -> tenant.objects().upload(folder, name));
  }

  private void delete(Context context) throws IOException {
    Change change = Bodies.read(context, Change.class);
    Folder folder = change.folder();
    String name = name(change.name);
    gate.answer(
        context, tenant -> tenant.objects().delete(folder, name).thenApply(gone -> Map.of()));
  }

  private void download(Context context) throws IOException {
    Wanted wanted = Bodies.read(context, Wanted.class);
    String name = name(wanted.name);
    String store = context.pathParam("store");
    read(
        context,
        wanted.subject,
        (objects, folder) -> {
          if (Generations.isTombstone(folder.generation())) {
            throw DownloadRoute.noSuchObject();
          }
          return objects
              .tag(folder, name)
              .thenApply(found -> found.orElseThrow(DownloadRoute::noSuchObject))
              .thenCompose(
                  tag ->
                      objects
                          .links()
                          .thenApply(links -> downloads.url(links, store, folder, name, tag)))
              .thenApply(url -> new Download(url, folder.generation()));
        });
  }

  private void list(Context context) throws IOException {
    Browse browse = Bodies.read(context, Browse.class);
    read(
        context,
        browse.subject,
        (objects, folder) ->
            Generations.isTombstone(folder.generation())
                ? CompletableFuture.completedFuture(new Names(List.of(), null, folder.generation()))
                : objects
                    .names(folder, Strings.nullToEmpty(browse.cursor))
                    .thenApply(
                        page ->
                            new Names(
                                page.items(),
                                Strings.emptyToNull(page.next()),
                                folder.generation())));
  }

  /** Passes the gate, and then gives the reader the folder of the subject's present generation. */
  private void read(
      Context context,
      @Nullable String given,
      BiFunction<ObjectCalls, Folder, CompletableFuture<Object>> reader) {
    String subject = GateRoute.subject(given);
    gate.answer(
        context,
        tenant ->
            gate.read(tenant, List.of(subject))
                .thenApply(readings -> new Folder(subject, readings.get(0).generation()))
                .thenCompose(folder -> reader.apply(tenant.objects(), folder)));
  }

  private static String name(@Nullable String given) {
    checkArgument(given != null, "\"name\" is missing");
    return given;
  }
}
