package dev.cenotaph.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What the commands that act on a cluster share: where it is, and how results are printed. */
@Command(sortOptions = false, footerHeading = "%nExamples:%n")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public abstract class ClusterCommand implements Callable<Integer> {
  protected static final String TOKEN_VARIABLE = "CENOTAPH_TOKEN";

  @Spec CommandSpec spec;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's folder, which holds cluster.json.")
  protected Path dir;

  @Option(names = "--json", description = "Print each result as one line of JSON.")
  protected boolean json;

  protected abstract void run() throws Exception;

  @Override
  public final Integer call() throws Exception {
    run();
    return 0;
  }

  protected final ClusterFile clusterFile() {
    return Layout.readClusterFile(dir);
  }

  protected final LocalCluster localCluster() throws IOException {
    return LocalCluster.of(Layout.open(dir));
  }

  protected final HttpApi httpApi() {
    ClusterFile cluster = clusterFile();
    return new HttpApi(cluster, token(cluster));
  }

  protected final CenotaphClient client() {
    ClusterFile cluster = clusterFile();
    return new CenotaphClient(cluster, token(cluster));
  }

  /** Empty on a host's bundle, unless the environment has one. */
  protected static String tokenIfAny(ClusterFile cluster) {
    return System.getenv().getOrDefault(TOKEN_VARIABLE, cluster.tokens().operator()).trim();
  }

  protected static String token(ClusterFile cluster) {
    String token = tokenIfAny(cluster);
    checkArgument(
        !token.isEmpty(),
        "A host's bundle holds no token; set %s, or use the operators' cluster.json",
        TOKEN_VARIABLE);
    return token;
  }

  /** Prints one result, as JSON or as text. */
  protected final void print(Object result, String text) {
    spec.commandLine()
        .getOut()
        .println(json ? Io.call(() -> Json.MAPPER.writeValueAsString(result)) : text);
  }

  /** Where messages for a person are printed, so that they never mix with JSON. */
  protected final PrintWriter remarks() {
    return json ? spec.commandLine().getErr() : spec.commandLine().getOut();
  }

  /** Where progress goes, so that it never mixes with results. */
  protected final PrintWriter progress() {
    return spec.commandLine().getErr();
  }

  /** Asks on the terminal, and ends the command unless the answer is yes. */
  protected final void confirm(String question) throws IOException {
    remarks().print(question + " [y/N] ");
    remarks().flush();
    String answer =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
    if (answer == null || !answer.strip().matches("(?i)y|yes")) {
      remarks().println();
      throw new Failure(
          Failure.Kind.REFUSED, "Not confirmed, so nothing was changed. --yes skips the question.");
    }
  }
}
