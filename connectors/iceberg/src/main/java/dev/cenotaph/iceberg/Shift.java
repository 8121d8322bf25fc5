package dev.cenotaph.iceberg;

import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.iceberg.files.TableFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What every step of a job works with.
 *
 * @param progress tells operators what erasures are waiting for
 */
record Shift(Job job, Workers workers, Consumer<String> progress) {
  /** Comes between the plan for a change to a table and that change. It asks the authority. */
  void requireLeave() throws InterruptedException {
    job.requireLeave();
  }

  void requireOpen() throws InterruptedException {
    if (!job.open()) {
      throw new InterruptedException();
    }
  }

  /** Ends work that would get no leave. The round goes on from its seal later. */
  void stopIfPaused() {
    if (job.paused()) {
      throw new Job.NoLeave("store resume");
    }
  }

  /** Works on files side by side, and returns those for which one was missing. */
  <T, R> List<T> eachFile(
      String what,
      Collection<? extends T> files,
      Workers.Work<T, R> work,
      Workers.Taker<T, R> taker)
      throws IOException, InterruptedException {
    List<T> missing = new ArrayList<>();
    int[] done = {0};
    workers.<T, Optional<R>>each(
        files,
        file -> {
          try {
            return Optional.of(work.on(file));
          } catch (IOException | RuntimeException e) {
            if (TableFiles.isMissing(e)) {
              return Optional.empty();
            }
            throw e;
          }
        },
        (file, result) -> {
          requireOpen();
          if (result.isPresent()) {
            taker.take(file, result.get());
          } else {
            missing.add(file);
          }
          // In tenths, since each new text is a change in the authority.
          progress.accept(what + ", " + ++done[0] * 10L / files.size() * 10 + "% done");
        });
    return missing;
  }
}
