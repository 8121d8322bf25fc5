package dev.cenotaph.cli.operator;

import dev.cenotaph.cli.ClusterCommand;
import picocli.CommandLine.Parameters;

/** A command that acts on one subject. */
@SuppressWarnings("NullAway.Init") // picocli sets the field.
abstract class SubjectCommand extends ClusterCommand {
  @Parameters(paramLabel = "SUBJECT", description = "The subject's id.")
  String subject;
}
