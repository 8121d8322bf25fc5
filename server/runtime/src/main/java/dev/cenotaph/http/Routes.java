package dev.cenotaph.http;

import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Addressee;
import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.Header;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Registers a node's calls, each with the roles that may make it.
 *
 * <p>Paths are Javalin's, such as {@code /v1/subjects/{subject}}, and {@link Context#pathParam}
 * gives exactly the text that was percent-encoded. A handler may block or use {@link
 * Context#future}. It fails with a {@link Problem}, or with an {@link IllegalArgumentException} for
 * a 400. If part of the answer has been sent by then, the connection is cut instead.
 */
public final class Routes {
  private static final String CALLER = Grant.class.getName();

  private static final String GRANTS = Grants.class.getName();
  private static final String CHANGES = Routes.class.getName() + ".changes";

  /**
   * Javalin lets the first turn a PUT into a DELETE. With the second, a part would be stored whole.
   */
  private static final List<String> REFUSED_HEADERS =
      List.of("X-HTTP-Method-Override", Header.CONTENT_RANGE);

  private final RoutesConfig routes;
  private final Grants grants;
  private final Addressee addressee;
  private final List<String> guarded = new CopyOnWriteArrayList<>();

  Routes(RoutesConfig routes, Grants grants, Addressee addressee) {
    this.addressee = addressee;
    this.routes = routes;
    this.grants = grants;
    routes.before(this::checkAddressee);
  }

  public void get(String path, Handler handler, Role... roles) {
    add(HandlerType.GET, path, handler, roles);
  }

  public void post(String path, Handler handler, Role... roles) {
    add(HandlerType.POST, path, handler, roles);
  }

  public void put(String path, Handler handler, Role... roles) {
    add(HandlerType.PUT, path, handler, roles);
  }

  public void delete(String path, Handler handler, Role... roles) {
    add(HandlerType.DELETE, path, handler, roles);
  }

  /** A GET that needs no token, for a page that holds no data. */
  public void open(String path, Handler handler) {
    register(HandlerType.GET, path, handler);
  }

  /** Calls of any method that need no token of ours, since another system judges the caller. */
  public void delegate(String path, Handler handler) {
    Stream.of(HandlerType.GET, HandlerType.POST, HandlerType.PUT, HandlerType.DELETE)
        .forEach(method -> register(method, path, handler));
  }

  /** Says how to answer when a handler, or its future, fails with an exception of this type. */
  public <E extends Exception> void explain(Class<E> type, Function<E, Problem> problem) {
    routes.exception(type, (e, context) -> Problems.answer(context, problem.apply(e)));
  }

  /**
   * For a node whose reads first catch up with changes that it has missed, a revocation among them.
   * Every answer is withheld unless its token still stands once the answer has been read.
   */
  public void recheckAfterReading() {
    routes.after(
        context -> {
          if (context.attribute(CALLER) != null && context.attribute(CHANGES) == null) {
            recheck(context);
          }
        });
  }

  /**
   * Marks a call whose token is judged along with its change. A later 401 would hide that change.
   */
  public static void changes(Context context) {
    context.attribute(CHANGES, true);
  }

  /** Who made the call that a handler is serving. */
  public static Grant caller(Context context) {
    return Objects.requireNonNull(context.attribute(CALLER));
  }

  /** For a handler that has waited or runs long: a 401 if its caller's token is now revoked. */
  public static void recheck(Context context) {
    if (!standing(context).getAsBoolean()) {
      throw new Problem(401, "The token was revoked");
    }
  }

  /** Tells, later and on any thread, whether the caller's token still stands. */
  public static BooleanSupplier standing(Context context) {
    Grants grants = Objects.requireNonNull(context.attribute(GRANTS));
    Grant caller = caller(context);
    return () -> grants.stands(caller);
  }

  /** Every call that takes a token, as its method and path. */
  List<String> guarded() {
    return List.copyOf(guarded);
  }

  private void add(HandlerType method, String path, Handler handler, Role... roles) {
    guarded.add(method.name() + " " + path);
    List<Role> allowed = List.of(roles);
    String names =
        Arrays.stream(roles)
            .map(role -> role.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(" or "));
    register(
        method,
        path,
        context -> {
          Grant caller = authenticate(context);
          if (!allowed.contains(caller.role())) {
            throw new Problem(403, "This call needs a token with the role " + names);
          }
          String limit = grants.limitOf(caller);
          if (limit != null) {
            throw new Problem(403, limit);
          }
          for (String header : REFUSED_HEADERS) {
            if (context.header(header) != null) {
              throw new Problem(400, header + " is not supported. Send the call without it");
            }
          }
          context.attribute(CALLER, caller);
          context.attribute(GRANTS, grants);
          handler.handle(context);
        });
  }

  /** Left to itself, Javalin answers HEAD with 200 and runs no handler. */
  private void register(HandlerType method, String path, Handler handler) {
    routes.addHttpHandler(method, path, handler);
    if (method.equals(HandlerType.GET)) {
      routes.head(path, handler);
    }
  }

  /** It comes before routing, since a 404 from the wrong kind of node would mean "no such row". */
  private void checkAddressee(Context context) {
    Optional<String> mismatch = addressee.against(context.header(Addressee.HEADER));
    if (mismatch.isPresent()) {
      authenticate(context);
      throw new Problem(421, mismatch.get());
    }
  }

  private Grant authenticate(Context context) {
    Grant caller = grants.authenticate(context.header(Header.AUTHORIZATION)).orElse(null);
    if (caller == null) {
      context.header(Header.WWW_AUTHENTICATE, "Bearer");
      throw new Problem(401, "Send a valid token as \"Authorization: Bearer TOKEN\"");
    }
    return caller;
  }
}
