package dev.cenotaph.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Enums;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.launcher.ArchiveFile;
import dev.cenotaph.launcher.CaChange;
import dev.cenotaph.launcher.Deployment;
import dev.cenotaph.launcher.Deployment.Bundle;
import dev.cenotaph.protocol.config.ArchiveSettings;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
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
    footer =
        "  cenotaph init --topology topology.json --archive /mnt/offsite/archive --dir production")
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

  @Option(
      names = "--new-token",
      paramLabel = "NODE",
      description =
          "Give a store node or a hub a new token, if its files may be in other hands. Copy every bundle, and"
              + " restart the nodes one at a time. Repeat it for several nodes.")
  List<String> newTokens = new ArrayList<>();

  @Option(
      names = "--ca-step",
      paramLabel = "STEP",
      description =
          "Change the certificate authority while the cluster serves: trust, then switch, then finish. Copy the bundles to every host after each.")
  @Nullable String caStep;

  @Option(
      names = "--archive",
      paramLabel = "FOLDER",
      description = "The archive, at an absolute path that exists on every authority host.")
  @Nullable String archiveFolder;

  @Option(
      names = "--no-archive",
      description =
          "Keep no archive. Losing every machine then undoes the erasures since your last backup.")
  boolean noArchive;

  @ArgGroup(exclusive = false)
  @Nullable OwnCaOptions ownCa;

  static final class OwnCaOptions {
    @Option(
        names = "--ca-cert",
        required = true,
        paramLabel = "FILE",
        description =
            "Your own CA for this cluster alone, as PEM, in place of one that init makes.")
    Path certificate;

    @Option(
        names = "--ca-key",
        required = true,
        paramLabel = "FILE",
        description = "That CA's key, as PEM. It is kept in keys.json.")
    Path key;
  }

  @Override
  protected void run() throws IOException {
    lockFiles();
    Deployment deployment = new Deployment(dir, topologyFile, newKeys, caChange());
    newTokens.forEach(deployment::replaceToken);
    ArchiveSettings archive = chosenArchive(deployment);
    boolean isNew = deployment.isNew();
    List<Bundle> bundles = deployment.write();
    if (archive != null || noArchive) {
      ArchiveFile.write(dir, archive);
    }
    for (Bundle bundle : bundles) {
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
    CaChange.Step step = caChange().step();
    if (step != null) {
      remarks().println(after(step));
      return;
    }
    remarks()
        .printf(
            "Then run \"cenotaph up --dir DIR\" on each host.%n"
                + "Operators need cluster.json. Keep keys.json safe, and off the hosts.%n");
    if (isNew) {
      remarks()
          .printf(
              "The cluster first serves once you have run \"cenotaph hold confirm --dir %s\".%n",
              dir);
    }
  }

  /**
   * Rows that outlive their machines would bring erased subjects back, unless tombstones do too.
   */
  private @Nullable ArchiveSettings chosenArchive(Deployment deployment) {
    if (archiveFolder != null) {
      checkArgument(!noArchive, "Give --archive or --no-archive, not both");
      return new ArchiveSettings(archiveFolder, ArchiveSettings.DAILY_S);
    }
    if (deployment.isNew() && !noArchive) {
      String risk =
          "With no archive, losing every machine undoes the erasures since the authority's last backup. Give --archive FOLDER or --no-archive";
      checkArgument(!deployment.keepsBackupsApart(), "%s", risk);
      remarks().println(risk + ".");
    }
    return null;
  }

  private CaChange caChange() {
    CaChange.Step step = null;
    if (caStep != null) {
      step = Enums.getIfPresent(CaChange.Step.class, caStep.toUpperCase(Locale.ROOT)).orNull();
      checkArgument(step != null, "--ca-step is trust, switch or finish, not %s", caStep);
    }
    return new CaChange(
        step, ownCa == null ? null : new CaChange.OwnCa(ownCa.certificate, ownCa.key));
  }

  private static String after(CaChange.Step step) {
    return "Running nodes take up their new files by themselves. "
        + switch (step) {
          case TRUST ->
              "Also give every client the new cluster.json or app.json. Once all have them, run \"--ca-step switch\".";
          case SWITCH -> "Once all have, run \"--ca-step finish\".";
          case FINISH -> "Clients should get the new cluster.json or app.json too.";
        };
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
        List<Integer> stopped = deployment.shardsThatAZoneStops(store);
        if (!stopped.isEmpty()) {
          remarks()
              .printf(
                  Locale.ROOT,
                  "Warning: %d of its shards would stop with one zone, which holds two or more of their copies. Shard %d is on %s.%n",
                  stopped.size(),
                  stopped.get(0),
                  String.join(
                      ", ", store.nodesOf(stopped.get(0)).stream().map(store::nodeName).toList()));
        }
      } else if (store.mayHaveCopies()) {
        remarks().printf("%s has one copy of each shard.%n", store.name());
      }
    }
  }
}
