package dev.cenotaph.cli.cluster;

import dev.cenotaph.cli.ClusterCommand;
import picocli.CommandLine.Parameters;

/** A command that acts on one node. */
@SuppressWarnings("NullAway.Init") // picocli sets the field.
abstract class NodeCommand extends ClusterCommand {
  @Parameters(paramLabel = "NODE", description = "A node's name, such as ledger-0.")
  String node;
}
