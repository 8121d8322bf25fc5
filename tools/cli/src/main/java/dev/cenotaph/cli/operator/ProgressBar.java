package dev.cenotaph.cli.operator;

import java.io.PrintWriter;
import java.util.Locale;

/** Shows how far a long job is: redrawn in place on a terminal, and by tenths in a log. */
final class ProgressBar {
  private static final int WIDTH = 30;
  private static final int LONG_JOB = 1000;

  private final PrintWriter out;
  private final String label;
  private final long total;
  private long done;

  ProgressBar(PrintWriter out, String label, int total) {
    this.out = out;
    this.label = label;
    this.total = total;
    draw();
  }

  void advance(int steps) {
    long tenthsBefore = done * 10 / total;
    done += steps;
    if (onTerminal() || done * 10 / total > tenthsBefore) {
      draw();
    }
  }

  private void draw() {
    if (total < LONG_JOB) {
      return;
    }
    int filled = (int) (done * WIDTH / total);
    out.printf(
        Locale.ROOT,
        "[%s%s] %,d of %,d %s%s",
        "#".repeat(filled),
        ".".repeat(WIDTH - filled),
        done,
        total,
        label,
        onTerminal() && done < total ? "\r" : "\n");
    out.flush();
  }

  @SuppressWarnings("SystemConsoleNull") // Console.isTerminal needs Java 22.
  static boolean onTerminal() {
    return System.console() != null;
  }
}
