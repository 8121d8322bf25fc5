package dev.cenotaph.cli.controls;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.launcher.WebhooksFile;
import dev.cenotaph.protocol.config.Webhook;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "webhook",
    description =
        "Configure the addresses that are told of erasures and alerts, and see how they stand.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "%nExamples:",
      "  cenotaph webhook list --dir run",
      "  cenotaph webhook remove desk --dir run"
    },
    subcommands = {
      WebhookCommands.Add.class,
      WebhookCommands.Remove.class,
      WebhookCommands.Show.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class WebhookCommands {
  private static final String RESTART =
      "It takes effect as the authority nodes restart, one at a time, with their new node.json.";

  @Command(
      name = "add",
      description =
          "Put an address in the authority's configuration files, and print its signing secret.",
      footer = "  cenotaph webhook add desk https://desk.example.com/hooks/erasure --dir run")
  static final class Add extends ClusterCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "A name for it.")
    String name;

    @Parameters(index = "1", paramLabel = "URL", description = "https, or http on loopback.")
    String url;

    @Option(
        names = "--ca-file",
        paramLabel = "FILE",
        description =
            "Trust only these certificate authorities for it, in PEM. Default: the JVM's.")
    @Nullable Path caFile;

    @Override
    protected void run() throws IOException {
      lockFiles();
      List<Webhook> all = new ArrayList<>(WebhooksFile.read(dir));
      checkArgument(
          all.stream().noneMatch(old -> old.name().equals(name)),
          "A webhook is already named %s",
          name);
      checkArgument(caFile == null || Files.isRegularFile(caFile), "%s: no such file", caFile);
      String caPem = caFile == null ? null : Files.readString(caFile);
      Webhook added =
          new Webhook(name, url, List.of(Webhook.newSecret()), System.currentTimeMillis(), caPem);
      checkArgument(URI.create(url).getPort() <= 65_535, "A port cannot be above 65535");
      all.add(added);
      WebhooksFile.write(dir, all);
      print(added, "The receiver's secret: " + added.secrets().get(0));
      remarks().println(RESTART);
    }
  }

  @Command(
      name = "remove",
      description = "Take an address out of the configuration files.",
      footer = "  cenotaph webhook remove desk --dir run")
  static final class Remove extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The webhook's name.")
    String name;

    @Override
    protected void run() throws IOException {
      lockFiles();
      List<Webhook> all = new ArrayList<>(WebhooksFile.read(dir));
      checkArgument(all.removeIf(old -> old.name().equals(name)), "No webhook is named %s", name);
      WebhooksFile.write(dir, all);
      print(Map.of("name", name), name + " is removed.");
      remarks().println(RESTART);
    }
  }

  @Command(
      name = "list",
      description = "Show the running endpoints' backlogs and errors.",
      footer = "  cenotaph webhook list --dir run")
  static final class Show extends ListCommand {
    @Override
    protected void run() throws IOException {
      list("/v1/webhooks", Long.MAX_VALUE, "name", "url", "backlog", "retry_at", "last_error");
    }
  }
}
