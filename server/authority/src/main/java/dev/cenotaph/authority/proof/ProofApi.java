package dev.cenotaph.authority.proof;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.core.Positions;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.config.Role;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The routes for certificates, keys and the audit trail, and the background work behind them. */
public final class ProofApi implements Consumer<Routes>, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ProofApi.class);
  private static final Duration SEAL_EVERY = Duration.ofSeconds(5);

  private final String clusterId;
  private final AuditTrail trail;
  private final Controls controls;
  private final Keys keys;
  private final Checkpointer checkpointer;
  private final AcknowledgementTimes acknowledgements;
  private final ScheduledExecutorService timer =
      Executors.newScheduledThreadPool(
          3, new ThreadFactoryBuilder().setDaemon(true).setNameFormat("proof-%d").build());

  public ProofApi(String clusterId, Authority authority, AuditLog audit) {
    this.clusterId = clusterId;
    trail = new AuditTrail(authority, audit);
    controls = authority.controls();
    keys = new Keys(audit, controls);
    checkpointer = new Checkpointer(clusterId, trail, keys);
    acknowledgements = new AcknowledgementTimes(audit, controls);
    authority.watchAcknowledgements(acknowledgements::acknowledged);
    repeat(AcknowledgementTimes.FLUSH_EVERY, acknowledgements::flush);
    repeat(AuditMarks.EVERY, new AuditMarks(audit, controls)::markIfGrown);
    repeat(
        SEAL_EVERY,
        () -> {
          if (audit.leads()) {
            keys.all();
            checkpointer.seal();
          }
        });
  }

  @Override
  public void accept(Routes routes) {
    Role[] readers = {Role.OPERATOR, Role.AUDITOR};
    routes.get("/v1/audit", Calls.paged(new AuditSearch(trail)), readers);
    routes.get("/v1/audit/export", new AuditExport(clusterId, trail, keys, checkpointer), readers);
    routes.get("/v1/audit/checkpoint", this::checkpoint, readers);
    routes.get("/v1/public-key", this::publicKey, readers);
    routes.post("/v1/public-key/rotate", this::rotate, Role.OPERATOR);
    routes.get(
        "/v1/erasures/{id}/certificate",
        new CertificateRoute(new Certifier(clusterId, trail, acknowledgements), keys),
        readers);
    routes.get("/v1/erasures/{id}/certificates", new CertificateShelf(trail)::list, readers);
    routes.get("/v1/reports/{month}", new ReportRoute(clusterId, controls, keys), readers);
  }

  /** When each of these erasures was acknowledged, which all must be by now. It blocks. */
  public Map<Long, Long> acknowledgedAtMs(Positions erasures) {
    return acknowledgements.atMs(erasures);
  }

  private void checkpoint(Context context) {
    context
        .contentType(ContentType.APPLICATION_JSON)
        .result(keys.handOut(checkpointer.seal()) + "\n");
  }

  private void publicKey(Context context) {
    context
        .contentType("application/x-pem-file")
        .result(keys.ring(context.queryParam("digest")).toPem());
  }

  private void rotate(Context context) {
    Calls.allowParameters(context);
    Bodies.write(context, Map.of("key_id", keys.rotate(Calls.caller(context))));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task reports its own failures.
  private void repeat(Duration pause, Runnable task) {
    timer.scheduleWithFixedDelay(
        () -> {
          try {
            task.run();
          } catch (UnavailableException e) {
            LOG.debug("The authority is unavailable, so this waits for its next turn", e);
          } catch (RuntimeException e) {
            LOG.error("Cannot extend the audit trail", e);
          }
        },
        pause.toMillis(),
        pause.toMillis(),
        TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    MoreExecutors.shutdownAndAwaitTermination(timer, Duration.ofSeconds(1));
  }
}
