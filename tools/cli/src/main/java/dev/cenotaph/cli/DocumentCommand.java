package dev.cenotaph.cli;

import dev.cenotaph.core.Io;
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

  /** For a document of several lines, which {@code --json} prints in the other form. */
  protected final void deliver(String what, byte[] document, Io.Call<Object> asJson)
      throws IOException {
    if (json && destination.output == null) {
      print(asJson.call(), "");
    } else {
      deliver(what, out -> out.write(document));
    }
  }
}
