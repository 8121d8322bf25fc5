package dev.cenotaph.postgres.agent;

import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.Survey;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Attaches the tables that migrations have declared, on a thread of its own. Any thread may call.
 */
final class DeclaredTables implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(DeclaredTables.class);
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(10);

  private final PostgresConfig config;
  private final ThreadLoop loop = new ThreadLoop("postgres-declared");
  private Map<String, String> tried = Map.of();
  private boolean running;
  private long retryAtNanos;
  private String failure = "";

  DeclaredTables(PostgresConfig config) {
    this.config = config;
  }

  /**
   * Begins an attach of these rules, by their tables, and adds to their faults why the last one
   * failed. An attach mends other faults too, and could accept a restored database's old rules, so
   * any such fault is left to an operator.
   */
  synchronized void follow(Map<String, String> waiting, Survey.Builder survey) {
    boolean again = waiting.equals(tried);
    for (StoreFault.Builder fault : survey.getFaultsBuilderList()) {
      if (again && !failure.isEmpty() && waiting.containsKey(fault.getName())) {
        fault.setDetail(fault.getName() + " is declared, and could not be attached: " + failure);
      }
    }
    if (!waiting.isEmpty()
        && !running
        && (!again || System.nanoTime() - retryAtNanos >= 0)
        && StoreFaults.stoppingSweeps(survey.getFaultsList()).stream()
            .allMatch(fault -> waiting.containsKey(fault.getName()))) {
      running = true;
      tried = waiting;
      failure = again ? failure : "";
      loop.execute(() -> ended(attach()));
    }
  }

  private String attach() {
    try {
      new Attachment(config, LOG::debug).attachDeclared();
      LOG.info("The declared tables have been attached");
      return "";
    } catch (IOException | RuntimeException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private synchronized void ended(String why) {
    running = false;
    failure = why;
    retryAtNanos = System.nanoTime() + BETWEEN_TRIES.toNanos();
  }

  @Override
  public void close() {
    loop.shutDown();
  }
}
