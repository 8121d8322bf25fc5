package dev.cenotaph.cli.demo;

import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.launcher.ExitGuard;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.Plan;
import dev.cenotaph.launcher.Ports;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description = {
      "Start a throw-away cluster, and watch erasures survive a race, an outage and a restore, and the ledger the loss of its primary.",
      "Every step is checked. It exits with 1 if a check fails."
    },
    footer = {"%nExamples:", "  cenotaph demo", "  cenotaph demo --keep --base-port 7400"})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DemoCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--base-port",
      paramLabel = "N",
      description = "The first of the loopback ports to use. Default: any that are free.")
  @Nullable Integer basePort;

  @Option(
      names = "--keep",
      description = "Leave the cluster's folder behind, with the nodes' output.")
  boolean keep;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Topology topology = Topology.standard().withCopies(Story.PRIMARY, StoreSpec.REPLICATED);
    Plan plan = new Plan(topology, basePort == null ? Ports.findFree(topology) : basePort);
    Narrator narrator = new Narrator(spec.commandLine().getOut());
    DemoCluster demoCluster = new DemoCluster(keep);
    try (ExitGuard ignored = new ExitGuard(demoCluster::clear)) {
      narrator.chapter("Start 3 authority nodes and 14 stores, the ledger with three copies");
      Layout layout = demoCluster.open(plan);
      narrator.say(
          "%d processes are serving, with their files in %s.", layout.nodes().size(), layout.dir());
      try (CenotaphClient app =
              new CenotaphClient(layout.cluster(), layout.cluster().tokens().writer());
          Operator operator = new Operator(layout.cluster());
          Business business = new Business(app, layout.cluster().stores())) {
        new Story(narrator, demoCluster, operator, business).tell();
      } catch (IOException | RuntimeException e) {
        // After Ctrl-C, whatever failed did so because the cluster was taken away.
        demoCluster.checkNotCleared();
        throw e;
      }
    }
    narrator.finish();
    return 0;
  }
}
