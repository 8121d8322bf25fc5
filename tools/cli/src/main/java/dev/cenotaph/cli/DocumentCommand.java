package dev.cenotaph.cli;

import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Mixin;

/** A command whose result is one document from the cluster. */
public abstract class DocumentCommand extends ClusterCommand {
  @Mixin private final Destination destination = new Destination();

  protected final void deliver(String what, Destination.Source source) throws IOException {
    destination
        .write(source)
        .ifPresent(file -> print(Map.of("file", file.toString()), "Wrote " + what + " to " + file));
  }
}
