package dev.cenotaph.hub;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.net.PercentEscaper;
import dev.cenotaph.http.Exchange;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.ObjectStore.Folder;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;

/**
 * Carries an object's bytes to the bearer of a download's URL. A store cannot withdraw a URL of its
 * own, so this one leads to a hub, and each use passes the gate.
 *
 * @param self this hub's HTTP address
 */
record DownloadRoute(GateRoute gate, String self) {
  private static final Duration LIFE = Duration.ofMinutes(1);
  private static final Duration READERS_PATIENCE = Duration.ofMinutes(10);
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int BYTES_PER_BARRIER = 1 << 20;
  private static final PercentEscaper SEGMENT =
      new PercentEscaper("-._", /* plusForSpace= */ false);

  void addTo(Routes routes) {
    routes.open("/v1/stores/{store}/objects/{file}", this::serve);
  }

  /** The path ends with the object's name only so that a browser saves it under that. */
  String url(ObjectStore.Links links, String store, Folder folder, String name, String tag) {
    var link =
        new DownloadLink(store, folder, name, tag, System.currentTimeMillis() + LIFE.toMillis());
    return "%s/v1/stores/%s/objects/%s?link=%s"
        .formatted(
            CharMatcher.is('/').trimTrailingFrom(requireNonNullElse(links.base(), self)),
            store,
            SEGMENT.escape(name.substring(name.lastIndexOf('/') + 1)),
            link.signedBy(links.signer()));
  }

  static Problem noSuchObject() {
    return new Problem(404, "The subject has no such object");
  }

  private void serve(Context context) {
    String store = context.pathParam("store");
    String text = Strings.nullToEmpty(context.queryParam("link"));
    context.future(
        () ->
            gate.tenants()
                .find(store)
                .thenApply(tenant -> tenant.orElseThrow(DownloadLink::invalid))
                .thenCompose(
                    tenant ->
                        tenant
                            .objects()
                            .links()
                            .thenApply(
                                links ->
                                    DownloadLink.verified(
                                        text, links.signer(), store, System.currentTimeMillis()))
                            .thenCompose(link -> deliver(context, tenant, link)))
                // A failure is answered on the thread that ends the future, which must not be the
                // gate's.
                .whenCompleteAsync((sent, failure) -> {}, Exchange.of(context).threads()));
  }

  private CompletableFuture<Void> deliver(Context context, Tenant tenant, DownloadLink link) {
    Exchange exchange = Exchange.of(context);
    // The rest of a download that began under another URL must not come from a newer object.
    boolean sameObject =
        link.tag().equals(requireNonNullElse(context.header(Header.IF_RANGE), link.tag()));
    String range = sameObject ? context.header(Header.RANGE) : null;
    return gate.read(tenant, List.of(link.folder().subject()))
        .thenRun(() -> requireLive(link.folder()))
        .thenCompose(live -> exchange.awaitSender())
        .thenCompose(held -> tenant.objects().open(link.folder(), link.name(), link.tag(), range))
        .thenAcceptAsync(
            found -> send(context, tenant, link, found.orElseThrow(DownloadRoute::noSuchObject)),
            exchange.threads());
  }

  private void send(
      Context context, Tenant tenant, DownloadLink link, ObjectStore.Content content) {
    // A slow reader takes minutes to drain the socket's buffers, and looks idle meanwhile.
    var socket =
        ServletContextRequest.getServletContextRequest(context.req())
            .getConnectionMetaData()
            .getConnection()
            .getEndPoint();
    long usualMs = socket.getIdleTimeout();
    socket.setIdleTimeout(READERS_PATIENCE.toMillis());
    Exchange.of(context).whenEnded(() -> socket.setIdleTimeout(usualMs));
    try (var body =
        new ResumedBody(
            content,
            rest -> tenant.objects().open(link.folder(), link.name(), link.tag(), rest).join())) {
      content.headers().forEach(context.status(content.status())::header);
      context
          .header(Header.ACCEPT_RANGES, "bytes")
          .header(Header.CACHE_CONTROL, "no-store")
          // A page that someone has uploaded must run no script as the hub's origin.
          .header(Header.CONTENT_SECURITY_POLICY, "script-src 'none'");
      byte[] chunk = new byte[CHUNK_BYTES];
      boolean wanted = !context.method().equals(HandlerType.HEAD);
      for (int size, sinceBarrier = 0;
          wanted && (size = body.read(chunk)) > 0;
          sinceBarrier += size) {
        if (sinceBarrier >= BYTES_PER_BARRIER) {
          gate.read(tenant, List.of(link.folder().subject())).join();
          sinceBarrier = 0;
        }
        requireLive(link.folder());
        context.res().getOutputStream().write(chunk, 0, size);
      }
    } catch (IOException e) {
      throw new Problem(503, "The object could not be read to its end");
    }
  }

  private void requireLive(Folder folder) {
    if (gate.fences().generation(folder.subject()) != folder.generation()) {
      throw noSuchObject();
    }
  }
}
