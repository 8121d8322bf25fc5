package dev.cenotaph.bench.check;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.History;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Judges a recorded history against every promise, offline and one subject at a time. It shares no
 * logic with the gate: it knows only what was asked, what was answered, and when.
 */
public final class Checker {
  private static final int HEAP_PER_FILE_BYTE = 16;

  private final CheckContext context;
  private final int heapKib = (int) Math.min(Runtime.getRuntime().maxMemory() >> 11, 4 << 20);
  private final Semaphore freeKib = new Semaphore(heapKib, true);

  private Checker(CheckContext context) {
    this.context = context;
  }

  public static Findings check(History history) throws IOException {
    Checker checker = new Checker(new CheckContext(history.manifest()));
    history.parts().parallelStream().forEach(checker::checkPart);
    return checker.context.findings();
  }

  private void checkPart(Path part) {
    try {
      int kib = (int) Math.min(heapKib, Files.size(part) * HEAP_PER_FILE_BYTE / 1024);
      freeKib.acquireUninterruptibly(kib);
      try {
        checkEvents(History.read(part));
      } finally {
        freeKib.release(kib);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + part + ": " + e.getMessage(), e);
    }
  }

  private void checkEvents(List<Event> events) {
    events.sort(Comparator.comparingInt(Event::subject));
    for (int from = 0, to = 0; from < events.size(); from = to) {
      while (to < events.size() && events.get(to).subject() == events.get(from).subject()) {
        to++;
      }
      List<Event> ofSubject = events.subList(from, to);
      Timeline timeline = new Timeline(ofSubject);
      new ErasureRules(context, timeline).check(ofSubject);
      new RefusalRules(context, timeline).check(ofSubject);
      new ProofRules(context, timeline).check(ofSubject);
      new ReadRules(context, timeline).check(ofSubject);
      new CopyRules(context, timeline).check(ofSubject);
      new RowRules(context, timeline).check(ofSubject);
    }
    context.findings().checked(events.size());
  }
}
