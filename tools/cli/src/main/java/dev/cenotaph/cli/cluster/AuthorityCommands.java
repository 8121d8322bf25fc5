package dev.cenotaph.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.Consent;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.launcher.AuthorityEdits;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "authority",
    description = "Add or remove an authority node while the cluster serves.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "%nExamples:",
      "  cenotaph authority add --wait --dir run",
      "  cenotaph authority remove authority-0 --dir run"
    },
    subcommands = {
      AuthorityCommands.Show.class,
      AuthorityCommands.Add.class,
      AuthorityCommands.Remove.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class AuthorityCommands {
  private record Result(String node, boolean done, List<String> members) {}

  @Command(
      name = "list",
      description =
          "List the authority's nodes, with any that is joining, is leaving or was removed.",
      footer = "  cenotaph authority list --dir run")
  static final class Show extends ClusterCommand {
    @Override
    protected void run() throws IOException {
      for (JsonNode node : AuthorityMembers.of(httpApi()).answer().path("nodes")) {
        print(
            node,
            "%-14s %-8s %s"
                .formatted(
                    node.path("name").asText(),
                    node.path("state").asText(),
                    node.path("http").asText()));
      }
    }
  }

  @Command(
      name = "add",
      description = {
        "Add one authority node. It counts as a member once it has caught up. If this is interrupted, run it again: it goes on with the same node.",
        "On one machine, this lays out the node and starts it. For a cluster from \"cenotaph init\", it writes the host's bundle, which you then copy and start."
      },
      footer = {
        "  cenotaph authority add --wait --dir run",
        "  cenotaph authority add --host db4.example.com --dir deploy"
      })
  static final class Add extends ClusterCommand {
    private record Addition(
        String name,
        String http,
        String rpc,
        @Nullable String frames,
        List<String> raft,
        String tokenSha256) {}

    @Option(
        names = "--host",
        paramLabel = "ADDRESS",
        description = "The machine that is to run it.")
    @Nullable String host;

    @Option(
        names = "--host-dir",
        paramLabel = "DIR",
        description = "Where a new host's bundle will be. Default: /var/lib/cenotaph.")
    @Nullable String hostDir;

    @Option(
        names = "--base-port",
        paramLabel = "N",
        description = "The first of its five ports. Default: 7400, or after the host's last.")
    @Nullable Integer basePort;

    @Option(names = "--wait", description = "Return once it is a member.")
    boolean waitUntilMember;

    @Mixin Consent unasked = new Consent();

    @Override
    protected void run() throws IOException, InterruptedException {
      boolean local = clusterFile().caPem() == null;
      checkArgument(
          !local || (host == null && hostDir == null && basePort == null),
          "--host, --host-dir and --base-port are for a cluster from \"cenotaph init\"");
      lockFiles();
      AuthorityEdits files = new AuthorityEdits(dir);
      Optional<NodeConfig> awaited = awaited(files);
      NodeConfig draft = awaited.isPresent() ? awaited.get() : unfinishedOrNew(files, local);
      NodeSpec node = draft.self();
      String name = node.name();
      progress().println("Adding " + name + " at " + node.http() + ".");
      files.noteUnreported(name);
      var now =
          new AuthorityMembers(awaited.isPresent() ? MissingNode.getInstance() : announce(draft));
      files.enter(draft);
      unlockFiles();

      LocalNode process = local ? localCluster().node(name) : null;
      if (process != null) {
        process.start();
      } else {
        progress()
            .printf(
                "Copy the bundle %s to its host, and run \"cenotaph up\" there. Before the next \"cenotaph init\", put %s on that host in the topology file.%n",
                files.homeOf(name).orElseThrow(), name);
      }
      if (waitUntilMember) {
        progress().println("Waiting for it to catch up, which it also does without this.");
        now =
            AuthorityMembers.await(
                httpApi(),
                list -> !list.in("joining").contains(name),
                () -> {
                  if (process != null && !process.isRunning()) {
                    throw new IOException(name + " stopped: " + process.lastWords());
                  }
                });
        if (!now.in("member").contains(name)) {
          throw new Failure(Failure.Kind.REFUSED, name + " was removed meanwhile.");
        }
      }
      boolean done = now.in("member").contains(name);
      print(
          new Result(name, done, now.in("member")),
          done
              ? name + " has joined. " + now.summary()
              : name + " is joining. \"cenotaph authority list\" shows when it is a member.");
      files.noteReported();
    }

    /**
     * An interrupted run's node, if the authority has accepted it and now cannot start without it.
     */
    private Optional<NodeConfig> awaited(AuthorityEdits files) throws IOException {
      Optional<String> name = files.unreported();
      for (NodeSpec member : clusterFile().map().authority()) {
        if (name.isPresent() && AuthorityMembers.waitsWith(httpApi(), member.name(), name.get())) {
          return files.find(name.get()).filter(node -> host == null || hostOf(node).equals(host));
        }
      }
      return Optional.empty();
    }

    private NodeConfig unfinishedOrNew(AuthorityEdits files, boolean local) throws IOException {
      AuthorityMembers now = AuthorityMembers.of(httpApi());
      List<String> inFile = Lists.transform(clusterFile().nodes(), NodeSpec::name);
      Optional<String> unfinished =
          now.in("joining").stream()
              .findFirst()
              .or(
                  () ->
                      now.in("member").stream().filter(name -> !inFile.contains(name)).findFirst());
      if (unfinished.isEmpty()) {
        unfinished = joinedUnreported(files, now);
      }
      if (unfinished.isEmpty()) {
        checkArgument(local || host != null, "Name the machine that is to run it with --host");
        return files.draft(
            now.in("member", "leaving", "removed"),
            host == null ? null : new AuthorityEdits.Site(host, hostDir, basePort));
      }
      String name = unfinished.get();
      NodeConfig draft =
          files
              .find(name)
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          name + " was added from another folder than " + dir + "; use that one"));
      String itsHost = hostOf(draft);
      checkArgument(
          host == null || host.equals(itsHost),
          "%s is still being added, on %s; let that finish, or remove it",
          name,
          itsHost);
      return draft;
    }

    /** The node of an interrupted run of this same command, if it has since joined by itself. */
    private Optional<String> joinedUnreported(AuthorityEdits files, AuthorityMembers now)
        throws IOException {
      Optional<String> joined = files.unreported().filter(now.in("member")::contains);
      return joined.isEmpty() || host == null
          ? joined
          : files
              .find(joined.get())
              .filter(node -> hostOf(node).equals(host))
              .map(NodeConfig::name);
    }

    private JsonNode announce(NodeConfig draft) throws IOException {
      NodeSpec node = draft.self();
      String hash = Grant.of(node.name(), Role.NODE, draft.token()).tokenSha256();
      return httpApi()
          .post(
              AuthorityMembers.PATH,
              new Addition(node.name(), node.http(), node.rpc(), node.frames(), node.raft(), hash));
    }

    private static String hostOf(NodeConfig node) {
      return HostAndPort.fromString(node.self().rpc()).getHost();
    }
  }

  @Command(
      name = "remove",
      description = {
        "Remove one authority node, dead or alive, or give up on one that is joining. At least three members must remain, so add its successor first.",
        "It returns once the node has left, and is out of the cluster's files. If this is interrupted, run it again."
      },
      footer = "  cenotaph authority remove authority-0 --dir run")
  static final class Remove extends ClusterCommand {
    @Parameters(paramLabel = "NODE", description = "An authority node's name.")
    String node;

    @Option(names = "--wait", description = "Changes nothing, since this always waits.")
    boolean unusedWait;

    @Mixin Consent consent = new Consent();

    @Override
    protected void run() throws IOException, InterruptedException {
      HttpApi api = httpApi();
      AuthorityEdits files = new AuthorityEdits(dir);
      boolean local =
          files.homeOf(HttpApi.encode(node)).isPresent() && clusterFile().caPem() == null;
      AuthorityMembers before = AuthorityMembers.of(api);
      if (!consent.given() && before.in("member", "joining").contains(node)) {
        List<String> rest =
            before.in("member").stream().filter(name -> !name.equals(node)).toList();
        confirm("Remove %s for good, leaving %s?".formatted(node, String.join(", ", rest)));
      }
      api.post(AuthorityMembers.PATH + "/" + HttpApi.encode(node) + "/remove", Map.of());
      progress()
          .println(
              "Waiting for "
                  + node
                  + " to leave. That takes half of the store nodes, and as long as the longest lease.");
      AuthorityMembers now =
          AuthorityMembers.await(api, list -> list.in("removed").contains(node), () -> {});
      if (local && Layout.open(dir).nodes().contains(node)) {
        localCluster().stop(node);
      }
      lockFiles();
      files.strike(node);
      if (clusterFile().caPem() != null) {
        progress()
            .println(
                "Copy the bundles to the hosts, and app.json to the apps, so that they find the authority when they next start. Nothing needs a restart.");
      }
      print(
          new Result(node, true, now.in("member")),
          node
              + " is removed. Disable its service, if it has one, and delete its whole folder, which holds the audit trail and the cluster's keys. "
              + now.summary());
    }
  }
}
