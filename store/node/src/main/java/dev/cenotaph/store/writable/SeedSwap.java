package dev.cenotaph.store.writable;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.copies.CopyLog;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.WriteLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.slf4j.LoggerFactory;

/**
 * Puts a fetched backup and a new log in place of a closed copy's own. The old ones stay whole
 * until the new ones are, and from then on any start finishes the swap. So no crash leaves the copy
 * without a log, which would count as a lost disk.
 */
public final class SeedSwap {
  private SeedSwap() {}

  static void carryOut(CopyContext context, Lineage primary, CopyLog old) throws IOException {
    CopyFiles.setAsideGivenUp(context, primary);
    context.setAsideUnlessIncomingIsSound();
    long end = context.data().incomingMarker().offset();
    Lineage lineage = primary.until(end);
    var start = new LogMarker(lineage.newest().epochId(), end);
    context.data().relabelIncoming(start, context.identity().store().kind());
    WriteLog.createAtEndOf(
        lineage, Layout.logIn(nextLog(context)), old.idAfterSeed(primary, end), new SecureRandom());
    finish(context);
    backUp(context, start);
  }

  /** Backs up the data that has been swapped in, and says whether it could. */
  static boolean backUp(CopyContext context, LogMarker start) {
    try (JournaledEngine engine = context.openEngine()) {
      context.backUp(engine, () -> start, false);
      return true;
    } catch (IOException | UncheckedIOException e) {
      LoggerFactory.getLogger(SeedSwap.class).error("The rebuilt copy has no backup yet", e);
      return false;
    }
  }

  /** A closed copy's folders. Each step may be repeated, and a crash may come between any two. */
  public interface Steps {
    boolean hasNextLog();

    void dropLogAndBackups() throws IOException;

    /** Does nothing if the fetched data is in place already. */
    void swapInData() throws IOException;

    void renameNextLog() throws IOException;
  }

  /** Does what is left of a swap whose new log is whole, if there is one. It may be repeated. */
  public static void finish(Steps steps) throws IOException {
    if (steps.hasNextLog()) {
      steps.dropLogAndBackups();
      steps.swapInData();
      steps.renameNextLog();
    }
  }

  public static void finish(CopyContext context) throws IOException {
    finish(new OnDisk(context));
  }

  private record OnDisk(CopyContext context) implements Steps {
    @Override
    public boolean hasNextLog() {
      return Files.exists(nextLog(context));
    }

    @Override
    public void dropLogAndBackups() throws IOException {
      CopyFiles.dropLogAndBackups(context);
    }

    @Override
    public void swapInData() throws IOException {
      if (context.data().isBeingReplaced()) {
        context.data().swapIn();
      }
    }

    @Override
    public void renameNextLog() throws IOException {
      DurableFiles.rename(nextLog(context), context.layout().writes());
    }
  }

  private static Path nextLog(CopyContext context) {
    return context.layout().log().resolve("next-writes");
  }
}
