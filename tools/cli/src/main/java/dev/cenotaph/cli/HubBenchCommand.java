package dev.cenotaph.cli;

import dev.cenotaph.bench.hubs.HubBench;
import dev.cenotaph.cli.remote.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "hubs",
    description = {
      "Time erasures and the gate with many services on two hubs, and check every answer.",
      "Prints a JSON report as its last line, and exits with 1 on any violation or if it gives up."
    },
    sortOptions = false,
    footerHeading = "%nExamples:%n",
    footer = {
      "  cenotaph bench hubs",
      "  cenotaph bench hubs --phases steady,singles --service-ms 10",
      "  cenotaph bench hubs --phases history --services 4"
    })
@SuppressWarnings("NullAway.Init")
final class HubBenchCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(names = "--services", paramLabel = "N", description = "Default: 400.")
  int services = 400;

  @Option(
      names = "--service-ms",
      paramLabel = "N",
      description = "What each call to a service takes. Default: 0.")
  int serviceMs;

  @Option(
      names = "--phases",
      split = ",",
      paramLabel = "NAME",
      defaultValue = "steady,singles,listing,gate,burst,patrol",
      description = "What to run, in order. Default: ${DEFAULT-VALUE}. There is also history.")
  List<String> phases;

  @Option(names = "--subjects", paramLabel = "N", description = "Default: 110000000.")
  int subjects = 110_000_000;

  @Option(
      names = "--history",
      paramLabel = "N",
      description = "The erasures of the phase history. Default: 10000000.")
  int history = 10_000_000;

  @Option(
      names = "--time-scale",
      paramLabel = "X",
      description = "Multiplies each phase's length, and leaves its rates alone. Default: 1.")
  double timeScale = 1;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where to make the run's folder (default: the system's temporary folder).")
  Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws IOException {
    List<HubBench.Phase> chosen = phases.stream().map(HubBench.Phase::named).toList();
    var plan = new HubBench.Plan(services, serviceMs, subjects, history, timeScale, chosen, dir);
    boolean clean = HubBench.run(plan, spec.commandLine().getOut(), spec.commandLine().getErr());
    return clean ? 0 : Failure.Kind.FAILED.exitCode;
  }
}
