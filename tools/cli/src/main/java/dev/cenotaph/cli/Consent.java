package dev.cenotaph.cli;

import picocli.CommandLine.Option;

/** The option that answers a command's question in advance. */
public final class Consent {
  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask.")
  private boolean given;

  public boolean given() {
    return given;
  }
}
