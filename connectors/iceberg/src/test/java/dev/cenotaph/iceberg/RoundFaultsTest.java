package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.iceberg.files.Storage;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Lets one thing happen at each of a round's commits in turn, or with {@code -Dthorough} at each of
 * its calls to the catalog. No live row may be lost, and no report may hide a dead one.
 */
class RoundFaultsTest {
  private static final boolean AT_LOADS_TOO = Boolean.getBoolean("thorough");

  enum Event {
    KILLED_BEFORE,
    KILLED_AFTER,
    ANSWER_LOST,
    SENT_TWICE,
    LANDS_MUCH_LATER,
    ANOTHER_HUB_OVERTAKES,
    LATE_APPEND,
    APPEND_TO_A_BRANCH,
    DELETE,
    HELD_DELETE,
    COMPACTION,
    HELD_COMPACTION,
    ROLLBACK,
    TAG,
    NEW_COLUMN,
    OWNERS_EXPIRY,
    REOPENING
  }

  @TempDir Path folder;

  private static final class Scene implements AutoCloseable {
    final TestLake lake;
    final Twins pay;
    final long beforeDelete;
    final long twinBeforeDelete;
    TestHub hub;
    Callable<Object> delayed;

    Scene(Path folder) throws IOException {
      lake = new TestLake(folder);
      pay = new Twins(lake, "pay");
      pay.append("ann", "bo", "cy", "di", "ed", "ann", "bo", "cy");
      beforeDelete = pay.table().currentSnapshot().snapshotId();
      twinBeforeDelete = pay.twin().currentSnapshot().snapshotId();
      pay.delete("ed");
      lake.fence("ann");
    }

    /** After any turn, a subject whom the report confirms has no row in any snapshot. */
    void assertHonest(Job.Report report) {
      pay.assertNoLoss();
      if (report != null
          && report.faults().isEmpty()
          && report.clean().position() > 0
          && report.found().isEmpty()) {
        var table = pay.table();
        for (var snapshot : table.snapshots()) {
          assertThat(
                  Twins.all(IcebergGenerics.read(table).useSnapshot(snapshot.snapshotId()).build()))
              .noneMatch(row -> row.getField("secret").equals("pin-ann!"));
        }
      }
    }

    void assertNextRoundCleans() throws Exception {
      for (String ref : pay.table().refs().keySet()) {
        if (ref.equals("tag")) {
          pay.table().manageSnapshots().removeTag(ref).commit();
        } else if (ref.equals("side")) {
          pay.table().manageSnapshots().removeBranch(ref).commit();
        }
      }
      pay.assertClean(lake.hub().round());
    }

    @Override
    public void close() throws IOException {
      lake.close();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRoundMeets(Event event) throws Exception {
    int step = 0;
    while (meets(event, ++step)) {
      assertThat(step).isLessThan(100);
    }
    assertThat(step).as("steps in a round").isGreaterThan(5);
  }

  private boolean meets(Event event, int step) throws Exception {
    try (Scene scene = new Scene(folder.resolve("step-" + step))) {
      Twins pay = scene.pay;
      RowDelta heldDelete = event == Event.HELD_DELETE ? Twins.deleting(pay.table(), "bo") : null;
      RewriteFiles heldCompaction =
          event == Event.HELD_COMPACTION ? Twins.compacting(pay.table()) : null;
      AtomicInteger calls = new AtomicInteger();
      AtomicReference<Throwable> broken = new AtomicReference<>();
      scene.hub = scene.lake.hub();
      scene.lake.catalog.meddler =
          (commit, handler) -> {
            if ((commit || AT_LOADS_TOO) && calls.incrementAndGet() == step) {
              try {
                change(event, scene, heldDelete, heldCompaction);
              } catch (Exception | AssertionError e) {
                broken.set(e);
              }
              return disturb(event, scene, handler);
            }
            return handler.call();
          };
      try {
        scene.hub.turn();
        scene.assertHonest(scene.hub.report);
      } catch (InterruptedException killed) {
        pay.assertNoLoss();
      }
      assertThat(broken.get()).isNull();
      boolean met = calls.getAndSet(1000) >= step;
      scene.assertNextRoundCleans();
      if (scene.delayed != null) {
        try {
          scene.delayed.call();
        } catch (org.apache.iceberg.exceptions.CommitFailedException refused) {
          // The seal has moved on.
        }
        pay.assertClean(scene.lake.hub().turn());
      }
      if (event != Event.HELD_COMPACTION) {
        assertThat(pay.filesWith("ann")).isEmpty();
      }
      return met;
    } catch (AssertionError e) {
      throw new AssertionError(event + " at step " + step, e);
    }
  }

  private static Object disturb(Event event, Scene scene, Callable<Object> handler)
      throws Exception {
    switch (event) {
      case KILLED_BEFORE, LANDS_MUCH_LATER -> {
        scene.hub.open = false;
        scene.delayed = event == Event.LANDS_MUCH_LATER ? handler : null;
        throw new IOException("cut");
      }
      case KILLED_AFTER, ANSWER_LOST -> {
        handler.call();
        scene.hub.open = event == Event.ANSWER_LOST;
        throw new IOException("cut");
      }
      case SENT_TWICE -> handler.call();
      default -> {}
    }
    return handler.call();
  }

  private static void change(
      Event event, Scene scene, RowDelta heldDelete, RewriteFiles heldCompaction) throws Exception {
    Twins pay = scene.pay;
    switch (event) {
      case ANOTHER_HUB_OVERTAKES -> {
        scene.lake.fence("cy");
        pay.assertClean(scene.lake.hub().round());
      }
      case LATE_APPEND -> pay.append("ann", "fay", "bo");
      case APPEND_TO_A_BRANCH -> {
        List<Record> rows = pay.rows("ann", "fay");
        Twins.appending(pay.table(), rows).toBranch("side").commit();
      }
      case DELETE -> pay.delete("bo");
      case HELD_DELETE -> {
        try {
          heldDelete.commit();
          Twins.deleting(pay.twin(), "bo").commit();
        } catch (ValidationException lost) {
          // Its engine reports the failure, and the rows stay.
        } catch (IllegalArgumentException expired) {
          // So it does if the snapshot that the delete read has expired.
          assertThat(expired).hasMessageContaining("is not an ancestor");
        }
      }
      case COMPACTION -> pay.compact();
      case HELD_COMPACTION -> {
        try {
          heldCompaction.commit();
        } catch (ValidationException lost) {
          // Its files are orphans, which only their owner can tell from a running job's.
        }
      }
      case ROLLBACK -> {
        if (pay.table().snapshot(scene.beforeDelete) != null) {
          pay.table().manageSnapshots().rollbackTo(scene.beforeDelete).commit();
          pay.twin().manageSnapshots().rollbackTo(scene.twinBeforeDelete).commit();
        }
      }
      case TAG ->
          pay.table()
              .manageSnapshots()
              .createTag("tag", pay.table().currentSnapshot().snapshotId())
              .commit();
      case NEW_COLUMN -> {
        pay.both(table -> table.updateSchema().addColumn("extra", Types.StringType.get()).commit());
        pay.append("fay");
      }
      case OWNERS_EXPIRY -> {
        pay.append("fay");
        pay.table().expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
      }
      case REOPENING -> {
        scene.lake.fence("ann");
        pay.append("ann@3", "ann@3");
      }
      default -> {}
    }
  }

  @Test
  void aHubDiesAtEachWriteOrDeleteOfAFile() throws Exception {
    for (int step = 1; ; step++) {
      try (Scene scene = new Scene(folder.resolve("step-" + step))) {
        AtomicInteger left = new AtomicInteger(step);
        scene.hub = scene.lake.hub(storage -> dying(storage, left));

        scene.assertHonest(scene.hub.turn());

        if (scene.hub.report.clean().position() > 0) {
          assertThat(scene.pay.filesWith("ann")).isEmpty();
        }
        scene.pay.assertClean(scene.lake.hub().turn());
        assertThat(scene.pay.filesWith("ann")).isEmpty();
        if (left.get() > 0) {
          assertThat(step).isGreaterThan(10);
          return;
        }
      }
    }
  }

  /** Its last call makes an empty file, or deletes only one. */
  private static Storage dying(Storage real, AtomicInteger left) {
    return (Storage)
        Proxy.newProxyInstance(
            Storage.class.getClassLoader(),
            new Class<?>[] {Storage.class},
            (proxy, method, arguments) -> {
              boolean changes = List.of("create", "delete").contains(method.getName());
              int calls = changes ? left.decrementAndGet() : 1;
              if (calls == 0 && arguments[0] instanceof List<?> paths) {
                real.delete(paths.stream().limit(1).map(String.class::cast).toList());
              } else if (calls == 0) {
                real.create((String) arguments[0]).close();
              }
              if (calls <= 0) {
                throw new IOException("dead");
              }
              try {
                return method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  @Test
  void aRestartCopiesNoFileTwice() throws Exception {
    try (Scene scene = new Scene(folder)) {
      AtomicInteger commits = new AtomicInteger();
      scene.hub = scene.lake.hub();
      scene.lake.catalog.meddler =
          (commit, handler) ->
              commit && commits.incrementAndGet() == 2
                  ? disturb(Event.KILLED_AFTER, scene, handler)
                  : handler.call();
      org.assertj.core.api.Assertions.assertThatThrownBy(scene.hub::turn)
          .isInstanceOf(InterruptedException.class);
      List<String> copies = copies(scene);

      scene.pay.assertClean(scene.lake.hub().turn());

      assertThat(copies(scene)).hasSize(2).isEqualTo(copies);
    }
  }

  private static List<String> copies(Scene scene) {
    return scene.pay.files().stream()
        .filter(file -> file.matches(".*/cenotaph-.*parquet"))
        .sorted()
        .toList();
  }
}
