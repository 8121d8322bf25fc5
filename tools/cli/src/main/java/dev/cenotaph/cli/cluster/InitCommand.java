package dev.cenotaph.cli.cluster;

import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.launcher.Deployment;
import dev.cenotaph.launcher.Deployment.Bundle;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Write a bundle of configuration, tokens and certificates for each host of a topology.",
      "On three or more hosts, each shard gets three copies on different hosts and zones, unless the file says \"copies\": 1.",
      "A file that lists the hosts' nodes must say \"copies\".",
      "Run it again on the same folder to add a store, a host or copies; the cluster keeps its id and keys."
    },
    footer = "  cenotaph init --topology topology.json --dir production")
@SuppressWarnings("NullAway.Init") // picocli sets the field.
public final class InitCommand extends ClusterCommand {
  @Option(
      names = "--topology",
      required = true,
      paramLabel = "FILE",
      description = "The stores, and the hosts that their nodes run on.")
  Path topologyFile;

  @Option(
      names = "--new-keys",
      description =
          "Start a new certificate authority and new node tokens, which shuts out the old ones."
              + " Every host and every client then needs the new files.")
  boolean newKeys;

  @Override
  protected void run() throws IOException {
    Deployment deployment = new Deployment(dir, topologyFile, newKeys);
    for (Bundle bundle : deployment.write()) {
      print(
          bundle,
          "Copy %s/ to %s on %s, for %s."
              .formatted(
                  bundle.path(),
                  bundle.dir(),
                  bundle.address(),
                  String.join(", ", bundle.nodes())));
    }
    describeCopies(deployment);
    for (String store : deployment.raised()) {
      remarks()
          .printf(
              "Before you copy the bundles, run \"cenotaph store copies %s 3 --dir %s\".%n",
              store, dir);
    }
    remarks()
        .printf(
            "Then run \"cenotaph up --dir DIR\" on each host.%n"
                + "Operators need cluster.json. Keep keys.json safe, and off the hosts.%n");
  }

  private void describeCopies(Deployment deployment) {
    for (StoreSpec store : deployment.stores()) {
      if (store.copies() > 1) {
        remarks()
            .printf(
                Locale.ROOT,
                "%s has three copies of each shard, on %d nodes.%n",
                store.name(),
                store.nodeCount());
      } else if (store.mayHaveCopies()) {
        remarks().printf("%s has one copy of each shard.%n", store.name());
      }
    }
  }
}
