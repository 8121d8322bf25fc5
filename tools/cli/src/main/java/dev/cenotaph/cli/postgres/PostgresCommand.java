package dev.cenotaph.cli.postgres;

import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.http.NodeProcess;
import dev.cenotaph.postgres.agent.PostgresStore;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.attach.Discovery;
import dev.cenotaph.postgres.attach.Doctor;
import dev.cenotaph.postgres.attach.Draft;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code cenotaph postgres}. */
@Command(
    name = "postgres",
    description = "Make a PostgreSQL database a store.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "%nFILE says whose each table's rows are, or that they are impersonal:",
      "  {\"url\": \"jdbc:postgresql://db/bank?user=cenotaph\",",
      "   \"tables\": [{\"name\": \"public.accounts\", \"subject\": \"customer_id\"},",
      "     {\"name\": \"public.entries\",",
      "      \"via\": {\"table\": \"public.accounts\", \"on\": {\"account_id\": \"id\"}}}],",
      "   \"impersonal\": [\"public.currencies\", \"reference.*\"]}",
      "%nExamples:",
      "  cenotaph postgres discover jdbc:postgresql://db/bank --root customers:id > bank.json",
      "  cenotaph postgres plan bank.json",
      "  cenotaph postgres attach bank.json",
      "  cenotaph postgres agent bank.json run/nodes/bank-0/node.json"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the field.
public final class PostgresCommand {
  @Spec CommandSpec spec;

  @Command(
      description = "Print a draft of the file, from the catalogue. Changes nothing.",
      footer = {
        "%nIts guesses go to standard error. A table that it cannot place is in neither",
        "list, so attach refuses the file until you have placed it.",
        "%nExamples:",
        "  cenotaph postgres discover jdbc:postgresql://db/bank --root customers:id > bank.json"
      })
  void discover(
      @Parameters(paramLabel = "URL") String url,
      @Option(
              names = "--root",
              required = true,
              paramLabel = "TABLE:COLUMN",
              description = "The subjects' table, and its column of their ids. May be repeated.")
          List<String> roots)
      throws IOException {
    Draft draft = Discovery.draft(url, roots);
    out().println(draft.json());
    PrintWriter err = spec.commandLine().getErr();
    draft.notes().forEach(note -> err.println("check: " + note + "."));
    draft.undecided().forEach((table, why) -> err.println("undecided: " + table + " " + why + "."));
    if (!draft.undecided().isEmpty()) {
      err.println("Add each undecided table to \"tables\" or \"impersonal\" before you attach.");
    }
  }

  @Command(
      description = "Print the steps that attach would take, with their SQL. Changes nothing.",
      footer = {"%nExamples:", "  cenotaph postgres plan bank.json"})
  void plan(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    out().println(new Attachment(PostgresConfig.read(file)).plan());
  }

  @Command(
      description =
          "Fence the tables, or repair or upgrade their fence. They need the agent from then on.",
      footer = {
        "%nApps go on working meanwhile. If it is cut short, run it again.",
        "%nExamples:",
        "  cenotaph postgres attach bank.json",
        "  cenotaph postgres attach bank.json --after change-key-type.sql"
      })
  void attach(
      @Parameters(paramLabel = "FILE") Path file,
      @Option(
              names = "--after",
              paramLabel = "SQL_FILE",
              description =
                  "Run these statements first, in the same transaction, with the fence off.")
          Optional<Path> migration,
      @Option(
              names = "--hold-locks",
              description =
                  "Do it all in one transaction, which changing a large table's links needs.")
          boolean holdLocks,
      @Option(
              names = "--prepare",
              description = "Take only the slow steps, and leave the rules in force as they are.")
          boolean prepare,
      @Option(
              names = "--trial",
              description =
                  "Hide and refuse nothing, and note what would be refused, for doctor to list.")
          boolean trial)
      throws IOException {
    PostgresConfig config = PostgresConfig.read(file);
    Attachment attachment = new Attachment(config, spec.commandLine().getErr()::println);
    boolean atomic = migration.isPresent() || holdLocks;
    if (trial && (prepare || atomic)) {
      throw new ParameterException(spec.commandLine(), "--trial goes with no other option");
    } else if (trial) {
      attachment.beginTrial();
      out()
          .println(
              "On trial. \"cenotaph postgres doctor\" lists the writes that would be refused.");
      return;
    } else if (prepare && atomic) {
      throw new ParameterException(
          spec.commandLine(), "--prepare cannot go with --after or --hold-locks");
    } else if (prepare) {
      attachment.prepare();
      out().println("Prepared. Run attach without --prepare to put the rules in force.");
      return;
    } else if (atomic) {
      attachment.attachAfter(migration.isPresent() ? Files.readString(migration.get()) : "");
    } else {
      attachment.attach();
    }
    out().println("Attached. The tables are closed while no agent runs.");
    if (report(config).stream().anyMatch(Doctor.Finding::broken)) {
      throw new Failure(
          Failure.Kind.FAILED, "No erasure completes until what is broken is mended.");
    }
  }

  @Command(
      description = "Name whatever weakens the promise. Exits 1 if there is anything.",
      footer = {"%nExamples:", "  cenotaph postgres doctor bank.json"})
  int doctor(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    boolean healthy = report(PostgresConfig.read(file)).isEmpty();
    if (healthy) {
      out().println("The fence is whole.");
    }
    return healthy ? 0 : Failure.Kind.FAILED.exitCode;
  }

  @Command(
      description = "Remove the fence and its columns.",
      footer = {"%nExamples:", "  cenotaph postgres detach bank.json"})
  void detach(
      @Parameters(paramLabel = "FILE") Path file,
      @Option(
              names = "--force",
              description = "Even while it serves, or if that loses refusals or owners.")
          boolean force)
      throws IOException {
    Attachment attachment =
        new Attachment(PostgresConfig.read(file), spec.commandLine().getErr()::println);
    List<String> objections = attachment.objectionsToDetaching();
    if (!force && !objections.isEmpty()) {
      throw new Failure(
          Failure.Kind.REFUSED,
          "Not detached: " + String.join(", and ", objections) + ". --force goes ahead anyway.");
    }
    attachment.detach();
    out().println("Detached. New erasures stay partial until the store is retired.");
  }

  @Command(
      description = "Run the database's agent, until it is stopped.",
      footer = {"%nExamples:", "  cenotaph postgres agent bank.json run/nodes/bank-0/node.json"})
  void agent(
      @Parameters(paramLabel = "FILE") Path file,
      @Parameters(paramLabel = "NODE_JSON", description = "Of an external store.") String node) {
    PostgresConfig config = PostgresConfig.read(file);
    NodeProcess.run(new String[] {node}, started -> PostgresStore.startAgent(started, config));
  }

  private List<Doctor.Finding> report(PostgresConfig config) throws IOException {
    List<Doctor.Finding> findings = new Doctor(config).examine();
    for (Doctor.Finding finding : findings) {
      out().println((finding.broken() ? "broken: " : "warning: ") + finding.text());
    }
    return findings;
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
