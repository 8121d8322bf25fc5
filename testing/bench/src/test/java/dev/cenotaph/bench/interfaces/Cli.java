package dev.cenotaph.bench.interfaces;

import static com.google.common.base.Verify.verify;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The {@code cenotaph} command, on one cluster. */
record Cli(Path program, Path dir) {
  /** Returns what the command printed, and throws if it failed. */
  byte[] run(String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(program.toString()));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--json", "--dir", dir.toString()));
    Process process = new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
    byte[] output = process.getInputStream().readAllBytes();
    verify(process.waitFor() == 0, "%s failed", command);
    return output;
  }
}
