package dev.cenotaph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.cli.Cenotaph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A command that has run as a process, and all that it printed. */
record Run(int exitCode, String output) {
  static Run of(ProcessBuilder command) throws IOException {
    Process process = command.redirectErrorStream(true).start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Run(process.onExit().join().exitValue(), output);
  }

  static Run of(Path workingDir, List<String> command) throws IOException {
    return of(new ProcessBuilder(command).directory(workingDir.toFile()));
  }

  static Run cenotaph(Path workingDir, List<String> arguments, String... more) throws IOException {
    return of(workingDir, cenotaphCommand(arguments, more));
  }

  static List<String> cenotaphCommand(List<String> arguments, String... more) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ArchivedClasses.options());
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Cenotaph.class.getName()));
    command.addAll(arguments);
    command.addAll(List.of(more));
    return command;
  }

  String expect(int code) {
    assertThat(exitCode).as(output).isEqualTo(code);
    return output;
  }
}
