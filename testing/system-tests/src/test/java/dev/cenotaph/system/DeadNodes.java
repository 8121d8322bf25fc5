package dev.cenotaph.system;

import static java.util.stream.Collectors.joining;

import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.LocalCluster;
import java.nio.file.Files;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/** Adds to every failed test the last words of each node that ended without the launcher. */
public final class DeadNodes implements TestExecutionExceptionHandler {
  static final Set<LocalCluster> WATCHED = ConcurrentHashMap.newKeySet();

  @Override
  public void handleTestExecutionException(ExtensionContext test, Throwable failure)
      throws Throwable {
    String lastWords =
        WATCHED.stream()
            .flatMap(cluster -> cluster.nodes().stream())
            .filter(node -> Files.exists(node.folder().pidFile()) && !node.isRunning())
            .map(node -> "\n" + node.name() + " has ended:\n" + Io.call(node::lastWords))
            .collect(joining());
    throw lastWords.isEmpty() || failure instanceof TestAbortedException
        ? failure
        : new AssertionError(failure + lastWords, failure);
  }
}
