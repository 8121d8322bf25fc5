package dev.cenotaph.bench.hubs;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.ExitGuard;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Starts a cluster and its services, runs the phases in turn, and cleans up after itself. */
public final class HubBench {
  public enum Phase {
    STEADY,
    SINGLES,
    LISTING,
    GATE,
    BURST,
    PATROL,
    HISTORY;

    public static Phase named(String name) {
      return Enums.getIfPresent(Phase.class, Ascii.toUpperCase(name))
          .toJavaUtil()
          .orElseThrow(() -> new IllegalArgumentException("No phase is named " + name));
    }
  }

  /**
   * What to run.
   *
   * @param delayMs what each call to a service takes
   * @param history the erasures that {@link Phase#HISTORY} goes up to
   * @param timeScale shortens every phase, and leaves its rates alone
   * @param dir where to make the run's folder
   */
  public record Plan(
      int services,
      int delayMs,
      int subjects,
      int history,
      double timeScale,
      List<Phase> phases,
      Path dir) {
    public Plan {
      checkArgument(services > 0, "--services must be at least 1");
      checkArgument(delayMs >= 0, "--service-ms cannot be negative");
      checkArgument(timeScale > 0, "--time-scale must be above 0");
      checkArgument(
          !phases.contains(Phase.HISTORY) || history <= subjects / 2,
          "--history can be half of --subjects at most");
    }
  }

  private static final int VIOLATIONS_SHOWN = 20;

  private final Plan plan;
  private final PrintWriter log;
  private final ObjectNode report = Json.MAPPER.createObjectNode();
  private final AtomicLong violations = new AtomicLong();

  private HubBench(Plan plan, PrintWriter log) {
    this.plan = plan;
    this.log = log;
  }

  /** Prints one report, and returns whether the run was finished with no violation. */
  public static boolean run(Plan plan, PrintWriter out, PrintWriter log) throws IOException {
    // The JDK keeps five idle connections to a server, and would open a new one for most calls.
    System.setProperty("http.maxConnections", "1000");
    HubBench bench = new HubBench(plan, log);
    bench.report.put("services", plan.services);
    bench.run();
    out.println(bench.report.put("violations", bench.violations.get()));
    return bench.violations.get() == 0 && !bench.report.has("gave_up");
  }

  private void run() throws IOException {
    Path folder = Files.createTempDirectory(Files.createDirectories(plan.dir), "cenotaph-bench-");
    People people = new People(plan.subjects);
    Services services = new Services(plan.services, plan.delayMs, people, this::violation);
    Stage stage = new Stage(folder.toRealPath().resolve("cluster"));
    try (ExitGuard unused = new ExitGuard(() -> cleanUp(stage, services, folder))) {
      services.listen();
      stage.cluster.up();
      try (Traffic traffic = new Traffic(stage, services, people, this::violation)) {
        say("Adding " + plan.services + " services, and warming up");
        stage.join(services);
        Phases phases = new Phases(plan, stage, services, people, traffic, this::violation);
        phases.warmUp();
        for (Phase phase : plan.phases) {
          measure(phase, phases);
        }
        phases.check();
      } catch (IOException | RuntimeException e) {
        say(Throwables.getStackTraceAsString(e));
        report.put("gave_up", Throwables.getRootCause(e).toString());
      }
    }
  }

  private void measure(Phase phase, Phases phases) throws IOException {
    String name = Ascii.toLowerCase(phase.name());
    ObjectNode out = report.putObject(name);
    Stage stage = phases.stage();
    Duration hubs = stage.cpu(Stage.HUBS);
    Duration members = stage.cpu(Stage.MEMBERS);
    Stopwatch watch = Stopwatch.createStarted();
    switch (phase) {
      case STEADY -> phases.steady(out);
      case SINGLES -> phases.singles(out);
      case LISTING -> phases.listing(out);
      case GATE -> phases.gate(out);
      case BURST -> phases.burst(out);
      case PATROL -> phases.patrol(out);
      case HISTORY -> phases.history(out);
    }
    // These two restart the processes whose time this reads.
    if (phase != Phase.PATROL && phase != Phase.HISTORY) {
      out.put("hub_cores", Phases.cores(stage.cpu(Stage.HUBS).minus(hubs), watch, Stage.HUBS));
      out.put(
          "member_cores",
          Phases.cores(stage.cpu(Stage.MEMBERS).minus(members), watch, Stage.MEMBERS));
    }
    say(name + ": " + out);
  }

  private static void cleanUp(Stage stage, Services services, Path folder) {
    stage.cluster.killAll();
    services.shutDown();
    Io.run(() -> FileTrees.delete(folder));
  }

  private void violation(String what) {
    if (violations.incrementAndGet() <= VIOLATIONS_SHOWN) {
      say("VIOLATION: " + what);
    }
  }

  private void say(String line) {
    log.println(line);
    log.flush();
  }
}
