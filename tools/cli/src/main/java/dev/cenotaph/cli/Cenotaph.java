package dev.cenotaph.cli;

import dev.cenotaph.cli.brakes.ApproveCommand;
import dev.cenotaph.cli.brakes.CancelCommand;
import dev.cenotaph.cli.brakes.PolicyCommands;
import dev.cenotaph.cli.cluster.AcceptLossCommand;
import dev.cenotaph.cli.cluster.ArchiveCommands;
import dev.cenotaph.cli.cluster.AuthorityCommands;
import dev.cenotaph.cli.cluster.BackupCommand;
import dev.cenotaph.cli.cluster.DownCommand;
import dev.cenotaph.cli.cluster.InitCommand;
import dev.cenotaph.cli.cluster.RecoverCommand;
import dev.cenotaph.cli.cluster.RestoreCommand;
import dev.cenotaph.cli.cluster.RunCommand;
import dev.cenotaph.cli.cluster.ScrubCommand;
import dev.cenotaph.cli.cluster.StartCommand;
import dev.cenotaph.cli.cluster.StopCommand;
import dev.cenotaph.cli.cluster.UpCommand;
import dev.cenotaph.cli.cluster.UpgradeCommand;
import dev.cenotaph.cli.controls.AlertsCommand;
import dev.cenotaph.cli.controls.AttestCommand;
import dev.cenotaph.cli.controls.BatchesCommand;
import dev.cenotaph.cli.controls.DeleteNewerRowsCommand;
import dev.cenotaph.cli.controls.ErasuresCommand;
import dev.cenotaph.cli.controls.HoldCommands;
import dev.cenotaph.cli.controls.NodeCommands;
import dev.cenotaph.cli.controls.NodesCommand;
import dev.cenotaph.cli.controls.OtherSubjectCommand;
import dev.cenotaph.cli.controls.RetryCommand;
import dev.cenotaph.cli.controls.ShardsCommand;
import dev.cenotaph.cli.controls.StoreCommands;
import dev.cenotaph.cli.controls.TokenCommands;
import dev.cenotaph.cli.controls.WebhookCommands;
import dev.cenotaph.cli.demo.DemoCommand;
import dev.cenotaph.cli.operator.AuditCommand;
import dev.cenotaph.cli.operator.DueCommand;
import dev.cenotaph.cli.operator.EraseCommand;
import dev.cenotaph.cli.operator.ExportCommand;
import dev.cenotaph.cli.operator.PurgeCommand;
import dev.cenotaph.cli.operator.RecheckCommand;
import dev.cenotaph.cli.operator.ReopenCommand;
import dev.cenotaph.cli.operator.StatusCommand;
import dev.cenotaph.cli.postgres.PostgresCommand;
import dev.cenotaph.cli.proof.AuditExportCommand;
import dev.cenotaph.cli.proof.CertificateCommand;
import dev.cenotaph.cli.proof.CheckpointCommand;
import dev.cenotaph.cli.proof.PublicKeyCommand;
import dev.cenotaph.cli.proof.ReportCommand;
import dev.cenotaph.cli.proof.RotateKeyCommand;
import dev.cenotaph.cli.proof.VerifyCommand;
import dev.cenotaph.cli.redis.RedisCommand;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.protocol.Release;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code cenotaph} command. */
@Command(
    name = "cenotaph",
    description = "Erases a person from many independent stores, and keeps them erased.",
    synopsisSubcommandLabel = "COMMAND",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Done",
      "1:Failed",
      "2:Bad arguments or a bad file; nothing was changed",
      "3:An erasure was still partial when the wait ended, or a recheck was not clean",
      "4:Refused by the cluster, or not confirmed at the prompt",
      "5:The cluster did not answer; the outcome is unknown",
      "6:A request is saved but not carried out, because of a legal hold or the brakes",
      "7:An erasure has done all that it may for now, and a store keeps some rows",
      "8:A document is rightly signed by a replaced key, and may be true or forged",
      "9:An erasure is settled: every store has answered, but not every store is fenced"
    },
    footer = {
      "%nExamples:",
      "  cenotaph demo",
      "  cenotaph up --dir run",
      "  cenotaph erase cus-1042 --wait --dir run"
    })
public final class Cenotaph {
  private static final Pattern API_MEMBER = Pattern.compile("^\"([a-z_]+?)(?:_at)?\"");
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          InitCommand.class,
          UpCommand.class,
          DownCommand.class,
          StartCommand.class,
          RunCommand.class,
          StopCommand.class,
          UpgradeCommand.class,
          AuthorityCommands.class,
          BackupCommand.class,
          ArchiveCommands.class,
          RestoreCommand.class,
          RecoverCommand.class,
          ScrubCommand.class,
          AcceptLossCommand.class,
          RedisCommand.class,
          EraseCommand.class,
          StatusCommand.class,
          ExportCommand.class,
          AuditCommand.class,
          ReopenCommand.class,
          ErasuresCommand.class,
          CancelCommand.class,
          DueCommand.class,
          PolicyCommands.class,
          BatchesCommand.class,
          ApproveCommand.class,
          RetryCommand.class,
          AttestCommand.class,
          OtherSubjectCommand.class,
          DeleteNewerRowsCommand.class,
          AlertsCommand.class,
          NodesCommand.class,
          ShardsCommand.class,
          HoldCommands.class,
          StoreCommands.class,
          NodeCommands.class,
          TokenCommands.class,
          WebhookCommands.class,
          RecheckCommand.class,
          PurgeCommand.class,
          CertificateCommand.class,
          VerifyCommand.class,
          CheckServiceCommand.class,
          PublicKeyCommand.class,
          RotateKeyCommand.class,
          ReportCommand.class,
          AuditExportCommand.class,
          CheckpointCommand.class,
          CompletionCommand.class,
          PostgresCommand.class,
          BenchCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the release.")
  boolean version;

  public static void main(String[] args) {
    System.exit(StandardStreams.execute(commandLine(args), args));
  }

  /** The parser for these arguments. With none, it knows every command. */
  static CommandLine commandLine(String... args) {
    CommandLine root = new CommandLine(new Cenotaph());
    root.getCommandSpec().version("cenotaph " + Release.VERSION);
    commandsFor(args).forEach(root::addSubcommand);
    return root
        // "@name" is a valid subject id, and must not be read as a file of arguments.
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(Cenotaph::reportUsage)
        .setExecutionExceptionHandler(Cenotaph::report);
  }

  /**
   * The commands to register for these arguments. Registering them all takes longer than most
   * commands take to run.
   */
  private static List<Class<?>> commandsFor(String[] args) {
    for (Class<?> command : COMMANDS) {
      if (args.length > 0 && command.getAnnotation(Command.class).name().equals(args[0])) {
        return command == CompletionCommand.class ? COMMANDS : List.of(command);
      }
    }
    return COMMANDS;
  }

  private static int reportUsage(ParameterException e, String[] args) {
    CommandLine command = e.getCommandLine();
    command.getErr().println("cenotaph: " + e.getMessage());
    UnmatchedArgumentException.printSuggestions(e, command.getErr());
    command.getErr().println("See \"" + command.getCommandSpec().qualifiedName() + " --help\".");
    return Failure.Kind.BAD_INPUT.exitCode;
  }

  private static int report(Exception e, CommandLine command, ParseResult parsed) throws Exception {
    Failure failure = Failure.explain(e).orElseThrow(() -> e);
    command
        .getErr()
        .println("cenotaph: " + withOptions(String.valueOf(failure.getMessage()), command));
    return failure.kind().exitCode;
  }

  /**
   * Where the API's error names a member, such as "expires_at", this names the command's option for
   * it.
   */
  private static String withOptions(String message, CommandLine command) {
    return API_MEMBER
        .matcher(message)
        .replaceAll(
            member -> {
              String option = "--" + member.group(1).replace('_', '-');
              return command.getCommandSpec().findOption(option) == null ? member.group() : option;
            });
  }
}
