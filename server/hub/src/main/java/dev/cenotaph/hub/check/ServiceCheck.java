package dev.cenotaph.hub.check;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import dev.cenotaph.core.Io;
import dev.cenotaph.hub.service.ServiceAddress;
import dev.cenotaph.hub.service.ServiceCalls;
import dev.cenotaph.hub.service.ServiceClient;
import dev.cenotaph.hub.service.UnfencedClient;
import dev.cenotaph.protocol.StoreLevel;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs every check of the level that a test deployment claims. */
public final class ServiceCheck {
  /** {@code failure} is null if the check passed. */
  public record Result(String check, @Nullable String failure) {}

  private static final Duration WARMING_UP = Duration.ofSeconds(30);

  private ServiceCheck() {}

  /**
   * Gives each result as it comes, and returns the claimed level if the service has earned it.
   *
   * @param gatePort where a fenced deployment asks the gate
   */
  public static Optional<StoreLevel> run(
      ServiceAddress address, @Nullable Integer gatePort, Consumer<Result> report)
      throws IOException {
    try (ServiceCalls calls = new ServiceCalls(WARMING_UP)) {
      ServiceClient service = new ServiceClient(calls, address);
      // The first call also loads this process's HTTP client, which is not the service's slowness.
      Io.Action first =
          () -> {
            calls.send(address, "/state", null, WARMING_UP);
            service.level();
          };
      if (!passes("level", first, report)) {
        return Optional.empty();
      }
      StoreLevel level = gatePort == null ? service.level() : StoreLevel.FENCED;
      checkArgument(
          gatePort != null || level != StoreLevel.FENCED,
          "The service says that it is fenced, so give --gate-port");
      boolean earned =
          gatePort == null
              ? allPass(new UnfencedChecks(new UnfencedClient(service, level)).all(), report)
              : isFenced(service, gatePort, report);
      return earned ? Optional.of(level) : Optional.empty();
    }
  }

  private static boolean isFenced(ServiceClient service, int gatePort, Consumer<Result> report)
      throws IOException {
    try (Deployment target = new Deployment(service, gatePort)) {
      // Nothing else can pass unless the service answers, and asks this gate.
      LocalChecks local = new LocalChecks(target);
      if (!passes("state", local::beginAtTheGate, report)
          || !passes("write", target::knownSubject, report)) {
        return false;
      }
      ProtocolChecks calls = new ProtocolChecks(target);
      RaceChecks races = new RaceChecks(target);
      Map<String, Io.Action> checks = new LinkedHashMap<>();
      checks.put("wrong token", calls::token);
      checks.put("mark and replays", calls::mark);
      checks.put("erasure", calls::erasure);
      checks.put("chunks", calls::chunks);
      checks.put("batches", calls::batches);
      checks.put("look-alike ids", calls::lookAlikes);
      checks.put("dead gate", calls::deadGate);
      checks.put("reopening", calls::reopening);
      checks.put("undated rows", calls::undatedRows);
      checks.put("restoring", calls::restoring);
      checks.put("export", calls::export);
      checks.put("held verdicts", races::heldVerdicts);
      checks.put("open transactions", races::openTransactions);
      checks.put("lock timeout", races::lockTimeout);
      checks.put("neighbours", races::neighbours);
      checks.put("races", races::races);
      checks.putAll(local.all());
      return allPass(checks, report);
    }
  }

  private static boolean allPass(Map<String, Io.Action> checks, Consumer<Result> report) {
    boolean earned = true;
    for (var check : checks.entrySet()) {
      earned &= passes(check.getKey(), check.getValue(), report);
    }
    return earned;
  }

  private static boolean passes(String name, Io.Action check, Consumer<Result> report) {
    try {
      check.run();
      report.accept(new Result(name, null));
      return true;
    } catch (IOException | CompletionException e) {
      report.accept(new Result(name, String.valueOf(Throwables.getRootCause(e).getMessage())));
      return false;
    }
  }
}
