package dev.cenotaph.participant.contract;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.contract.StoreFixture.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What the promises need of an {@link dev.cenotaph.participant.Engine} and its {@link
 * dev.cenotaph.participant.Verifier}. Extend it, and give it a fixture for your store.
 */
public abstract class EngineContract {
  private static final int CHUNK = 10;
  private static final int MAX_CHUNKS = 1000;

  /** Valid ids that a careless prefix, pattern, path, separator or collation would confuse. */
  private static final List<String> LOOKALIKES =
      List.of(
          "a",
          "A",
          "ab",
          "a:",
          "a:k0",
          "a/",
          "a/b",
          "a/b%",
          "a/b%25",
          "a_",
          "a*",
          "a?",
          "[a]",
          "a\\",
          "a'--",
          "\"a\"",
          "{a}",
          "1",
          "01",
          ".",
          "..",
          "../x",
          "x",
          "x".repeat(127),
          "x".repeat(128),
          "~".repeat(128));

  @SuppressWarnings("NullAway.Init") // Set before each test.
  StoreFixture store;

  /**
   * Opens a store with no rows and no progress. Called before each test.
   *
   * @param folder an empty folder, which is deleted after the test
   */
  protected abstract StoreFixture newStore(Path folder) throws Exception;

  @BeforeEach
  final void openStore(@TempDir Path folder) throws Exception {
    store = newStore(folder);
  }

  @AfterEach
  final void closeStore() throws Exception {
    // The store is null if newStore skipped the test or failed.
    if (store != null) {
      store.close();
    }
  }

  @Test
  final void newStoreHasNoRowsAndNoProgress() throws Exception {
    assertThat(store.engine().progress()).isEqualTo(Positions.NONE);
    assertThat(count("ann")).isZero();
    assertThat(store.engine().sweep(List.of(all("ann")), CHUNK)).containsExactly(0);
  }

  @Test
  final void sweepGoesInChunksAndReportsEveryRowOnce() throws Exception {
    store.write(rows("ann", 1, 95));

    long first = store.engine().sweep(List.of(all("ann")), CHUNK)[0];

    assertThat(first).isBetween((long) CHUNK, 94L);
    assertThat(count("ann")).isEqualTo(95 - first);
    assertThat(sweep(all("ann"))).isEqualTo(95 - first);
    assertThat(count("ann")).isZero();
  }

  @Test
  final void eachTargetOfABatchHasItsOwnLimitAndAnswer() throws Exception {
    store.write(rows("ann", 1, 95));
    store.write(rows("cy", 1, 3));
    List<Target> targets = List.of(all("ann"), all("bo"), all("cy"));
    assertThat(store.verifier().count(targets)).containsExactly(95, 0, 3);

    long[] removed = store.engine().sweep(targets, CHUNK);

    assertThat(removed).endsWith(0, 3);
    assertThat(removed[0]).isGreaterThanOrEqualTo(CHUNK);
    assertThat(store.verifier().count(targets)).containsExactly(95 - removed[0], 0, 0);
  }

  @Test
  final void subjectErasedTwiceMayBeInABatchTwice() throws Exception {
    store.write(rows("ann", 1, 3));

    store.engine().sweep(List.of(all("ann"), all("ann")), CHUNK);

    assertThat(store.verifier().count(List.of(all("ann"), all("ann")))).containsExactly(0, 0);
  }

  @Test
  final void interruptedSweepFinishesAfterACrash() throws Exception {
    store.write(rows("ann", 1, 95));
    store.write(rows("bo", 1, 5));
    store.engine().sweep(List.of(all("ann")), CHUNK);

    store.crash();

    assertThat(store.engine().progress()).isEqualTo(Positions.NONE);
    sweep(all("ann"));
    assertThat(count("ann")).isZero();
    assertThat(count("bo")).isEqualTo(5);
  }

  @Test
  final void repeatedSweepRemovesNothingMore() throws Exception {
    store.write(rows("ann", 1, 25));
    store.write(rows("bo", 1, 5));
    sweep(all("ann"));
    assertThat(sweep(all("ann"))).isZero();
    store.engine().commit(Positions.of(1));

    store.crash();

    assertThat(sweep(all("ann"))).isZero();
    assertThat(count("bo")).isEqualTo(5);
  }

  @Test
  final void generationBoundSparesAReopenedSubjectsRows() throws Exception {
    store.write(rows("ann", 1, 15));
    store.write(rows("ann", 3, 12));
    store.write(rows("ann", 5, 7));
    assertThat(store.verifier().count(List.of(new Target("ann", 2), new Target("ann", 3))))
        .containsExactly(15, 27);

    assertThat(sweep(new Target("ann", 2))).isEqualTo(15);
    assertThat(sweep(new Target("ann", 3))).isEqualTo(12);
    store.engine().commit(Positions.range(1, 3));
    store.crash();

    assertThat(store.verifier().count(List.of(new Target("ann", 4), all("ann"))))
        .containsExactly(0, 7);
  }

  @Test
  final void crashDoesNotRepeatAnOldSweepOnAReopenedSubject() throws Exception {
    store.write(rows("ann", 1, 15));
    sweep(all("ann"));
    store.engine().commit(Positions.of(1));
    store.write(rows("ann", 3, 4));

    store.crash();

    assertThat(count("ann")).isEqualTo(4);
  }

  @Test
  final void countSeesARowPlantedAfterTheSweep() throws Exception {
    store.write(rows("ann", 1, 25));
    sweep(all("ann"));
    store.engine().commit(Positions.of(1));
    assertThat(count("ann")).isZero();

    store.write(List.of(new Row("ann", 1, "!")));

    assertThat(count("ann")).isEqualTo(1);
    assertThat(sweep(all("ann"))).isEqualTo(1);
    assertThat(count("ann")).isZero();
  }

  @Test
  final void commitMakesSweepsAndProgressDurable() throws Exception {
    Positions withExceptions = Positions.range(1, 1000).minus(Positions.of(7, 500));
    store.write(rows("ann", 1, 25));
    sweep(all("ann"));
    store.engine().commit(withExceptions);
    assertThat(store.engine().progress()).isEqualTo(withExceptions);

    store.crash();
    store.crash();

    assertThat(count("ann")).isZero();
    assertThat(store.engine().progress()).isEqualTo(withExceptions);
  }

  @Test
  final void restoreRewindsRowsAndProgressTogether() throws Exception {
    store.write(rows("ann", 1, 25));
    store.write(rows("bo", 1, 15));
    sweep(all("ann"));
    store.engine().commit(Positions.of(1));
    store.backUp();
    sweep(all("bo"));
    store.engine().commit(Positions.of(1, 2));

    store.restore();

    assertThat(store.engine().progress()).isEqualTo(Positions.of(1));
    assertThat(count("ann")).isZero();
    assertThat(count("bo")).isEqualTo(15);
    assertThat(sweep(all("bo"))).isEqualTo(15);
    assertThat(count("bo")).isZero();
  }

  @Test
  final void neighboursAreUntouched() throws Exception {
    List<Row> rows = new ArrayList<>();
    for (String id : LOOKALIKES) {
      rows.addAll(List.of(new Row(id, 1, "k0"), new Row(id, 1, id)));
    }
    store.write(rows);
    List<Target> everyone = LOOKALIKES.stream().map(EngineContract::all).toList();
    long[] expected = new long[everyone.size()];
    Arrays.fill(expected, 2);

    for (int i = 0; i < expected.length; i++) {
      assertThat(sweep(everyone.get(i))).as(LOOKALIKES.get(i)).isEqualTo(2);
      expected[i] = 0;
      assertThat(store.verifier().count(everyone)).as(LOOKALIKES.get(i)).isEqualTo(expected);
    }
  }

  @Test
  final void earlierIncarnationChangesNothingOnceItIsShutOut() throws Exception {
    Succession.of(store).checkEarlierEngineChangesNothing();
  }

  @Test
  final void earlierIncarnationsWriteCannotLandAfterTheSweep() throws Exception {
    Succession.of(store).checkLateWriteCannotFollowTheSweep();
  }

  static Target all(String subject) {
    return new Target(subject, Long.MAX_VALUE);
  }

  private static List<Row> rows(String subject, long generation, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Row(subject, generation, "g" + generation + "-" + i))
        .toList();
  }

  final long count(String subject) throws IOException {
    return store.verifier().count(List.of(all(subject)))[0];
  }

  /** Sweeps as the saga does, until the engine claims that nothing is left. */
  final long sweep(Target target) throws IOException {
    long total = 0;
    for (int i = 0; i < MAX_CHUNKS; i++) {
      Swept swept = store.engine().step(List.of(target), CHUNK).get(0);
      total += swept.removed();
      if (swept.isDone()) {
        return total;
      }
    }
    throw new AssertionError("The sweep of " + target + " never ends");
  }
}
