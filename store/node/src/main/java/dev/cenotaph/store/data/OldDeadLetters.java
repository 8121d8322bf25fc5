package dev.cenotaph.store.data;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.JobQueue;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.Recovery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.LoggerFactory;

/** The dead letters that release 0.1.0 kept in a queue's data, and not in its log. */
public final class OldDeadLetters {
  private OldDeadLetters() {}

  /** How many would be jobs again if the incoming data were swapped in, and the log replayed. */
  public static int revivedBySwap(DataFolder data, Layout layout) throws IOException {
    Set<Long> revived = in(data.current());
    if (revived.isEmpty()) {
      return 0;
    }
    revived.removeAll(in(data.incoming()));
    try (var log = new WriteLog(layout.writeLog())) {
      Recovery.readableEnd(
          log,
          data.incomingMarker().offset(),
          change -> {
            if (change instanceof Change.DeadLetter logged) {
              revived.remove(logged.jobId());
            }
          });
    }
    return revived.size();
  }

  /** A folder that cannot be read has none left to save, and is what a restore is for. */
  private static Set<Long> in(Path folder) {
    if (!Files.isDirectory(folder)) {
      return Set.of();
    }
    try (var engine = JournaledEngine.open(folder, Engines.of(StoreKind.QUEUE))) {
      var found = new TreeSet<Long>();
      long after = 0;
      while (found.addAll(((JobQueue) engine.rows()).unloggedDeadLetters(after))) {
        after = found.last();
      }
      return found;
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(OldDeadLetters.class)
          .info("The dead letters in {} cannot be read: {}", folder, e.getMessage());
      return Set.of();
    }
  }
}
