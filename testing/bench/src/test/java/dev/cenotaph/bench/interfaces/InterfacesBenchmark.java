package dev.cenotaph.bench.interfaces;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.protocol.config.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Loads a default cluster, then times what users do besides writing through the Java client. */
@Command(
    name = "testing/bench/interfaces",
    showDefaultValues = true,
    mixinStandardHelpOptions = true)
public final class InterfacesBenchmark implements Callable<Integer> {
  @Option(names = "--program", hidden = true)
  private Path program = Path.of("bin/cenotaph");

  @Option(names = "--dir", required = true, description = "The cluster's folder, which is kept")
  private Path dir = Path.of("");

  @Option(names = "--base-port")
  private int basePort = 7400;

  @Option(names = "--only", description = "Time the cases whose names hold this pattern")
  private Pattern only = Pattern.compile("");

  @Option(names = "--callers", description = "How many threads a rate is measured with")
  private int callers = 32;

  @Option(names = "--loaded", description = "Use an earlier run's cluster, which must be up")
  private boolean loaded;

  @Option(names = "--ledger-only", description = "Start one key-value node, and time only its gets")
  private boolean ledgerOnly;

  private InterfacesBenchmark() {}

  public static void main(String[] args) {
    System.exit(new CommandLine(new InterfacesBenchmark()).execute(args));
  }

  @Override
  public Integer call() throws Exception {
    Cli cli = new Cli(program, dir);
    if (loaded) {
      measure(cli);
      return 0;
    }
    checkArgument(Files.notExists(dir), "%s exists already", dir);
    String port = Integer.toString(basePort);
    if (ledgerOnly) {
      Path topology = Files.createTempFile("topology", ".json");
      Files.writeString(
          topology, "{\"stores\": [{\"name\": \"ledger\", \"kind\": \"key-value\"}]}");
      cli.run("up", "--base-port", port, "--topology", topology.toString());
      Files.delete(topology);
    } else {
      Timing.once("up empty", () -> cli.run("up", "--base-port", port));
    }
    try {
      measure(cli);
    } finally {
      cli.run("down");
    }
    return 0;
  }

  private void measure(Cli cli) throws Exception {
    ClusterFile cluster = ClusterFile.read(dir.resolve("cluster.json"));
    Timing timing = new Timing(only, callers);
    Http http = new Http(cluster);
    try (var writer = new CenotaphClient(cluster, cluster.tokens().writer());
        var operator = new CenotaphClient(cluster, cluster.tokens().operator())) {
      if (ledgerOnly) {
        Rows.loadSkewed(writer, List.of("ledger"));
        new StoreCases(timing, writer, http).ledgerGets();
        return;
      }
      if (!loaded) {
        Timing.once("load", () -> System.out.println(Rows.load(writer, operator) + " rows"));
      }
      StoreCases stores = new StoreCases(timing, writer, http);
      stores.rows();
      stores.blobs();
      OperatorCases questions = new OperatorCases(timing, operator, http, cli);
      questions.status();
      questions.exports();
      questions.audits();
      if (only.matcher("backup restore").find()) {
        for (String store : Rows.SKEWED_STORES) {
          backUpAndRestore(cli, store);
          stores.checkHolds(store);
        }
        Timing.once("backup authority", () -> cli.run("backup", "authority-0"));
      }
      if (only.matcher("up loaded").find()) {
        Timing.once("down loaded", () -> cli.run("down"));
        Timing.once("up loaded", () -> cli.run("up"));
        Rows.SKEWED_STORES.forEach(stores::checkHolds);
      }
    }
  }

  private static void backUpAndRestore(Cli cli, String store) throws Exception {
    String node = store + "-0";
    Timing.once("backup " + store, () -> cli.run("backup", node));
    cli.run("stop", node);
    Timing.once("restore " + store, () -> cli.run("restore", node));
    Timing.once("start restored " + store, () -> cli.run("start", node, "--wait"));
  }
}
