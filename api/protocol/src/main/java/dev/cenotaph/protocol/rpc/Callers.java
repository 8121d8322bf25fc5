package dev.cenotaph.protocol.rpc;

import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.members.KnownMembers;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.LevelsGrpc;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** Identifies the caller of every gRPC call, and turns away those without a known token. */
public final class Callers implements ServerInterceptor {
  static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  /** Set on a frames connection, whose calls all have the token of its first frame. */
  static final Attributes.Key<Grant> GREETED_AS = Attributes.Key.create("greeted as");

  private static final Status NO_TOKEN =
      Status.UNAUTHENTICATED.withDescription("Send a valid bearer token");
  private static final Context.Key<Grant> CALLER = Context.key("caller");
  private static final Context.Key<BooleanSupplier> STANDS = Context.key("stands");
  private static final Context.Key<Boolean> OVER_TLS = Context.key("tls");

  private static final Context.Key<KnownMembers> AUTHORITY = Context.key("authority");

  private final Grants grants;

  Callers(Grants grants) {
    this.grants = grants;
  }

  /**
   * The caller of the call being served. Throws PERMISSION_DENIED, which ends the call with that
   * status, unless it has one of the roles.
   */
  public static Grant require(Role... roles) {
    Grant caller = CALLER.get();
    if (caller == null || !Set.of(roles).contains(caller.role())) {
      throw Status.PERMISSION_DENIED
          .withDescription("This call needs a token with one of the roles " + List.of(roles))
          .asRuntimeException();
    }
    return caller;
  }

  /** Tells, later and on any thread, whether the token of the call being served still stands. */
  public static BooleanSupplier standing() {
    return STANDS.get();
  }

  /** Whether the call being served came over TLS. */
  public static boolean overTls() {
    return OVER_TLS.get();
  }

  static Grant current() {
    return CALLER.get();
  }

  /** Like {@link #require}, for a call that only an authority node may make. Gives its name. */
  public static String requireAuthority(ClusterMap cluster) {
    String caller = require(Role.NODE).name();
    if (!AUTHORITY.get().orElse(cluster).allNames().contains(caller)) {
      throw Status.PERMISSION_DENIED
          .withDescription("Only an authority node may call this")
          .asRuntimeException();
    }
    return caller;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Grant greeted = call.getAttributes().get(GREETED_AS);
    Grant caller =
        (greeted == null ? grants.authenticate(bearerIn(headers)) : grants.renew(greeted))
            .orElse(null);
    if (caller == null) {
      var unused =
          refusal(grants, greeted == null ? bearerIn(headers) : null)
              .thenAccept(why -> call.close(why, new Metadata()));
      return new ServerCall.Listener<>() {};
    }
    if (caller.role() == Role.NODE
        && !mayBe(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION), caller.name())) {
      call.close(
          NO_TOKEN.withDescription("A node's token needs that node's certificate"), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    if (caller.role() == Role.NODE
        && new Membership(grants.authority().list()).removed(caller.name())
        && !LevelsGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName())) {
      call.close(
          Status.PERMISSION_DENIED.withDescription("A removed member may only ask for the members"),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    String limit = grants.limitOf(caller);
    if (limit != null) {
      call.close(Status.PERMISSION_DENIED.withDescription(limit), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    BooleanSupplier stands = () -> grants.stands(caller);
    boolean tls = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION) != null;
    Context context =
        Context.current()
            .withValues(
                CALLER, caller, STANDS, stands, OVER_TLS, tls, AUTHORITY, grants.authority());
    if (caller.role() == Role.NODE) {
      return Contexts.interceptCall(context, call, headers, next);
    }
    RevocableCall<Q, R> revocable = new RevocableCall<>(call, stands);
    return revocable.guard(Contexts.interceptCall(context, revocable, headers, next));
  }

  private static @Nullable String bearerIn(Metadata headers) {
    return Credential.read(headers.get(AUTHORIZATION)).bearer();
  }

  /** For a header that names no grant. */
  static CompletableFuture<Status> refusal(Grants grants, @Nullable String header) {
    return grants
        .mayBeNew(header)
        .thenApply(
            maybe -> maybe ? Status.UNAVAILABLE.withDescription(Grants.MAY_BE_NEW) : NO_TOKEN);
  }

  /** Whether a connection has that node's certificate, or has no TLS at all. */
  public static boolean mayBe(@Nullable SSLSession session, String node) {
    try {
      return session == null || session.getPeerPrincipal().getName().equals("CN=" + node);
    } catch (SSLPeerUnverifiedException e) {
      return false;
    }
  }
}
