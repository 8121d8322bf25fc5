package dev.cenotaph.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.cli.remote.Failure;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.util.Arrays;
import picocli.CommandLine;

/** Runs a command with UTF-8 streams, and fails it if its text was garbled or its output lost. */
final class StandardStreams {
  /** What Java puts in an argument for bytes that it cannot decode. */
  private static final String UNDECODED = "\uFFFD";

  private StandardStreams() {}

  /** Gives the exit code. */
  static int execute(CommandLine command, String... args) {
    PrintWriter out = open(FileDescriptor.out);
    PrintWriter err = open(FileDescriptor.err);
    if (Arrays.stream(args).anyMatch(argument -> argument.contains(UNDECODED))) {
      err.println(
          "cenotaph: An argument could not be read as text, so nothing was changed. Use UTF-8,"
              + " with a locale such as C.UTF-8.");
      return Failure.Kind.BAD_INPUT.exitCode;
    }
    int exitCode = command.setOut(out).setErr(err).execute(args);
    if (out.checkError()) {
      err.println(
          "cenotaph: The output could not be written in full, as when a disk is full or a pipe is"
              + " closed. Any change that the command made stands.");
      return exitCode == 0 ? Failure.Kind.FAILED.exitCode : exitCode;
    }
    return exitCode;
  }

  private static PrintWriter open(FileDescriptor stream) {
    return new PrintWriter(new FileOutputStream(stream), true, UTF_8);
  }
}
