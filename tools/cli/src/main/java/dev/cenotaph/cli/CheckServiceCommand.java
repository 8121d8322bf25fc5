package dev.cenotaph.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.hub.check.ServiceCheck;
import dev.cenotaph.hub.service.ServiceAddress;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.StoreLevel;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "check-service",
    sortOptions = false,
    description = {
      "Test a service by playing the hub, and print the level that it earns. It needs no cluster.",
      "Use a test deployment, whose gate is http://127.0.0.1:PORT. The check writes, erases and restores there."
    },
    footerHeading = "%nExamples:%n",
    footer =
        "  cenotaph check-service http://127.0.0.1:8080 --gate-port 8081 --token-file crm.token")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class CheckServiceCommand implements Callable<Integer> {
  private record Report(@Nullable String level, List<ServiceCheck.Result> checks) {}

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "URL", description = "The service's address, without /cenotaph/v1.")
  String url;

  @Option(
      names = "--gate-port",
      paramLabel = "PORT",
      description =
          "Where this command answers as the gate. Leave it out for a counted or attested service.")
  @Nullable Integer gatePort;

  @Option(
      names = "--token-file",
      required = true,
      paramLabel = "FILE",
      description = "Holds the bearer token that the service expects of the hubs.")
  Path tokenFile;

  @Option(names = "--json", description = "Print the results as one line of JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    checkArgument(
        gatePort == null || (gatePort >= 1 && gatePort <= 65_535), "--gate-port is 1 to 65535");
    checkArgument(Files.isRegularFile(tokenFile), "%s: no such file", tokenFile);
    var address = new ServiceAddress(url, Files.readString(tokenFile).strip());
    PrintWriter out = spec.commandLine().getOut();
    List<ServiceCheck.Result> results = new ArrayList<>();
    Optional<StoreLevel> earned =
        ServiceCheck.run(
            address,
            gatePort,
            result -> {
              results.add(result);
              if (!json) {
                out.println(
                    result.failure() == null
                        ? "ok      " + result.check()
                        : "FAILED  " + result.check() + ": " + result.failure());
              }
            });
    String level = earned.map(StoreLevel::text).orElse(null);
    out.println(
        json
            ? Json.MAPPER.writeValueAsString(new Report(level, results))
            : "Level earned: " + requireNonNullElse(level, "none"));
    return earned.isPresent() ? 0 : Failure.Kind.FAILED.exitCode;
  }
}
