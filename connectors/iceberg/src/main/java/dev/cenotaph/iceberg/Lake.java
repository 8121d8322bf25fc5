package dev.cenotaph.iceberg;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.cenotaph.hub.connector.BackgroundStore;
import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.hub.connector.StoreFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.iceberg.ContentFile;

/** Some tables of one catalog, as a store. */
final class Lake implements BackgroundStore {
  private static final Duration CHECK_TIME = Duration.ofSeconds(7);
  private static final int CHECK_THREADS = 16;

  private final LakeSettings settings;

  Lake(LakeSettings settings) {
    this.settings = settings;
  }

  @Override
  public String evidence() {
    return "The subject's rows were counted as zero in every file of every snapshot that the tables"
        + " then had, and the files that Cenotaph expired were deleted. Writers are not fenced, so a"
        + " late job can add rows again, which reopens the erasure until the next round. Files that"
        + " no snapshot names, old object versions and backups were not examined.";
  }

  @Override
  public List<String> covered() {
    return List.copyOf(settings.tables().keySet());
  }

  @Override
  public void clean(Job job) throws StoreFailure, InterruptedException {
    try (Tables tables = new Tables(settings, settings.openStorage());
        Workers workers = new Workers(Workers.CORES)) {
      new Rounds(settings, tables, workers, job).run();
    } catch (IOException e) {
      throw new StoreFailure(Failures.explain(e));
    }
  }

  /**
   * Judges every table's metadata, and as many of its manifests and files as time allows. The first
   * round judges the rest, before any erasure is confirmed.
   */
  @Override
  public void check() throws StoreFailure {
    Check check = new Check();
    FutureTask<Boolean> task = new FutureTask<>(check::run);
    new ThreadFactoryBuilder()
        .setNameFormat("lake-check")
        .setDaemon(true)
        .build()
        .newThread(task)
        .start();
    try {
      task.get(CHECK_TIME.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException e) {
      if (!check.loaded) {
        throw new StoreFailure(
            "the catalog did not give every table in time", /* timedOut= */ true);
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof StoreFailure failure
          ? failure
          : new StoreFailure(Failures.explain(e));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StoreFailure("the check was interrupted");
    } finally {
      task.cancel(true);
    }
  }

  private final class Check {
    volatile boolean loaded;

    boolean run() throws IOException, InterruptedException {
      try (Tables tables = new Tables(settings, settings.openStorage());
          Workers workers = new Workers(CHECK_THREADS)) {
        List<SealedTable> all = new ArrayList<>();
        workers.<String, SealedTable>each(
            settings.tables().keySet(),
            name -> named(name, tables::load),
            (name, table) -> all.add(table));
        loaded = true;
        for (SealedTable table : all) {
          named(table.name, name -> checkFiles(table, workers));
        }
        return true;
      }
    }

    private static boolean checkFiles(SealedTable table, Workers workers)
        throws IOException, InterruptedException {
      var files = Listing.of(table, workers).files().values();
      files.forEach(file -> Coverage.ofEntry(table, file));
      workers.<ContentFile<?>, Boolean>each(
          files,
          file -> {
            Coverage.open(table, file).close();
            return true;
          },
          (file, fine) -> {});
      return true;
    }

    private static <T> T named(String table, Workers.Work<String, T> work)
        throws StoreFailure, InterruptedException {
      try {
        return work.on(table);
      } catch (IOException | RuntimeException e) {
        throw new StoreFailure(table + ": " + Failures.explain(e));
      }
    }
  }
}
