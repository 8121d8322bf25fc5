package dev.cenotaph.cli.cluster;

import dev.cenotaph.authority.recovery.AuthorityRecovery;
import dev.cenotaph.authority.recovery.RecoveryRefusedException;
import dev.cenotaph.authority.recovery.Report;
import dev.cenotaph.authority.recovery.Ruling;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.proof.KeyRing;
import dev.cenotaph.protocol.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "recover",
    description = {
      "Rebuild an authority that has lost its majority, on one of its nodes, and start that node.",
      "Stop that node first, and restart the other authority nodes. Every store node must answer, since its copy of the fence log is checked."
    },
    footer = {
      "  cenotaph recover authority-0 --dir run",
      "  cenotaph recover authority-0 --lost authority-2,ledger-1 --dir run"
    })
public class RecoverCommand extends NodeCommand {
  @Mixin RecoveryOptions options = new RecoveryOptions();

  @Override
  protected void run() throws IOException {
    recover(null);
  }

  final LocalCluster withNodeStopped() throws IOException {
    LocalCluster cluster = localCluster();
    if (cluster.node(node).isRunning()) {
      throw new Failure(
          Failure.Kind.REFUSED, node + " is running; \"cenotaph stop " + node + "\" stops it");
    }
    return cluster;
  }

  final void recover(@Nullable Path backup) throws IOException {
    LocalCluster cluster = withNodeStopped();
    NodeConfig config = options.withChosenArchive(cluster.layout().config(node), dir);
    var order =
        new AuthorityRecovery.Order(
            token(clusterFile()),
            backup,
            options.lost,
            options.overruled,
            options.unread,
            options.keys == null ? null : KeyRing.fromPem(Files.readString(options.keys)),
            new Ruling(
                options.spared, options.eraseDoubtful, options.keptTokens, options.revokeDoubtful),
            options.noArchive);
    try (AuthorityRecovery recovery = new AuthorityRecovery(config, order)) {
      Report report = recovery.prepare();
      remarks().println(report.summary());
      if (!options.yes) {
        confirm("Replace the authority's state with this?");
      }
      recovery.commit();
      remarks().println("The state is on " + node + "'s disk. Starting it.");
      cluster.node(node).start();
      cluster.awaitListening(node);
      recovery.admit();
      cluster.awaitReady(node);
      print(
          report,
          report.storesClosed() != null
              ? "Recovered. " + report.storesClosed() + "."
              : "Recovered. The other nodes, stores included, rejoin by themselves. Nobody is erased"
                  + " until you have checked the holds and run \"cenotaph hold confirm\".");
    } catch (RecoveryRefusedException e) {
      throw new Failure(Failure.Kind.REFUSED, e.getMessage());
    }
  }
}
