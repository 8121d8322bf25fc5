package dev.cenotaph.store;

import static dev.cenotaph.store.PurgeTest.MARKER;
import static dev.cenotaph.store.PurgeTest.interleave;
import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.engines.PurgeMark;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.participant.BackupCatalog;
import dev.cenotaph.participant.BackupCatalog.Entry;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.contract.Residue;
import dev.cenotaph.protocol.config.Schedule;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.data.Backups;
import dev.cenotaph.store.data.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups' retention and scrubbing. */
class BackupsTest {
  private static final Schedule ONE_SECOND = new Schedule(null, 1, null, null);

  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "EXTERNAL")
  void aScrubbedBackupRestoresAndRollsForward(StoreKind kind) throws Exception {
    try (TestNode node = new TestNode(dir, kind)) {
      node.serve(NO_TRIMMING);
      interleave(node, 0, 5);
      node.store().backup().get();
      interleave(node, 5, 10);
      BackupInfo taken = node.store().backup().get();
      interleave(node, 10, 15);
      node.erased.add("ann");
      assertThat(residue(node)).isNotEmpty();

      List<BackupInfo> scrubbed = node.store().scrub().get();

      assertThat(residue(node)).isEmpty();
      assertThat(scrubbed).hasSize(2);
      assertThat(scrubbed.get(1))
          .usingRecursiveComparison()
          .ignoringFields("scrubbedAtMs", "scrubbedThrough")
          .isEqualTo(taken);
      assertThat(catalog(node)).extracting(Entry::purged).containsOnly(Positions.of(1));
      assertThat(catalog(node)).extracting(Entry::swept).containsOnly(Positions.NONE);
      assertThat(node.store().scrub().get()).as("nothing new to scrub").isEqualTo(scrubbed);
      assertThat(node.count("ann")).as("the live rows are not its job").isEqualTo(15);
      node.close();
      Restore.newest(node.config());
      node.serve(NO_TRIMMING);
      assertThat(node.keysOf("bob")).isEqualTo(keys(0, 15));
      assertThat(node.count("ann")).isZero();
    }
  }

  @Test
  void aBackupThatFailsOnceItIsInPlaceIsRemoved() throws Exception {
    TestNode node = new TestNode(dir, StoreKind.APPEND_LOG);
    Backups backups = node.backups();
    try (var engine = JournaledEngine.open(dir.resolve("data"), BackupsTest::spoilingSnapshots)) {
      assertThatThrownBy(() -> backups.take(engine, LogMarker.NONE))
          .hasMessageContaining("0000000001");
    }
    assertThat(node.layout().backups()).isEmptyDirectory();
  }

  /** An engine whose backups cannot be read back. */
  private static RowEngine spoilingSnapshots(Path folder) throws IOException {
    RowEngine real = Engines.of(StoreKind.APPEND_LOG).open(folder);
    return Reflection.newProxy(
        RowEngine.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("snapshot")) {
            Files.writeString(((Path) arguments[0]).resolveSibling("purged"), "spoilt");
          }
          return method.invoke(real, arguments);
        });
  }

  @Test
  void aQuietStoreIsBackedUpDailyAndSoIsOneThatHasNoBackup() throws Exception {
    TestNode node = new TestNode(dir, StoreKind.APPEND_LOG);
    var now = new AtomicReference<>(Instant.now().plus(Duration.ofHours(23)));
    var backups = new Backups(node.config().cluster().store("main"), node.layout(), now::get);
    assertThat(backups.anotherIsDue()).isFalse();

    Files.setLastModifiedTime(
        node.layout().backups(), FileTime.from(Instant.now().minus(Duration.ofHours(2))));
    assertThat(backups.anotherIsDue()).isTrue();

    try (var engine = JournaledEngine.open(dir.resolve("data"), Engines.of(StoreKind.APPEND_LOG))) {
      backups.take(engine, LogMarker.NONE);
    }
    assertThat(backups.anotherIsDue()).isFalse();
    now.set(Instant.now().plus(Duration.ofHours(25)));
    assertThat(backups.anotherIsDue()).isTrue();
  }

  @Test
  void aSetAsideBackupOutlivesAStartOnAFastClock() throws Exception {
    TestNode node = new TestNode(dir, StoreKind.APPEND_LOG);
    Path aside;
    try (var engine = JournaledEngine.open(dir.resolve("data"), Engines.of(StoreKind.APPEND_LOG))) {
      aside = node.backups().takeAside(engine, LogMarker.NONE).folder();
    }
    InstantSource fast = InstantSource.offset(InstantSource.system(), Duration.ofDays(1000));

    var backups = new Backups(node.config().cluster().store("main"), node.layout(), fast);

    backups.prune();
    assertThat(aside).exists();
    backups.heardTime(System.currentTimeMillis());
    backups.prune();
    assertThat(aside).exists();

    backups.heardTime(fast.millis());
    backups.prune();
    assertThat(aside).as("though the authority's clock is as fast").exists();

    var now = new AtomicReference<>(Instant.now());
    var corrected = new Backups(node.config().cluster().store("main"), node.layout(), now::get);
    assertThat(corrected.backups().get(0).expiresAtMs()).isLessThan(fast.millis());

    corrected.heardTime(System.currentTimeMillis());
    now.set(fast.instant());
    corrected.prune();
    assertThat(aside).as("though one clock has leapt since the start").exists();

    corrected.heardTime(fast.millis());
    corrected.prune();
    assertThat(aside).doesNotExist();
  }

  @Test
  void backupsThatAFastClockHasDatedAreReplacedOnceItIsPutRight() throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.APPEND_LOG)) {
      node.serve(NO_TRIMMING);
      Path older = Path.of(node.store().backup().get().path());
      node.store().backup().get();
      node.close();
      InstantSource right = InstantSource.offset(InstantSource.system(), Duration.ofDays(-365));
      var backups = new Backups(node.config().cluster().store("main"), node.layout(), right);

      backups.heardTime(System.currentTimeMillis());
      assertThat(backups.anotherIsDue()).as("by one slow clock").isFalse();

      backups.heardTime(right.millis());
      backups.prune();
      assertThat(backups.anotherIsDue()).isTrue();
      assertThat(older).doesNotExist();
    }
  }

  @Test
  void aFirstBackupThatWasCutShortIsStillDue() throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.APPEND_LOG)) {
      node.serve(NO_TRIMMING);
      node.close();
      InstantSource tomorrow = InstantSource.offset(InstantSource.system(), Duration.ofHours(25));
      var backups = new Backups(node.config().cluster().store("main"), node.layout(), tomorrow);
      Files.setLastModifiedTime(node.layout().backups(), FileTime.from(tomorrow.instant()));

      assertThat(backups.anotherIsDue()).isTrue();
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "sun.jnu.encoding", matches = "UTF-8")
  void backupsAreFoundWhateverDigitsTheLocaleHasOrHad() throws Exception {
    Locale usual = Locale.getDefault();
    Locale.setDefault(Locale.forLanguageTag("ar-EG"));
    try (TestNode node = new TestNode(dir, StoreKind.KEY_VALUE)) {
      node.serve(NO_TRIMMING);
      interleave(node, 0, 5);
      Path older = Path.of(node.store().backup().get().path());
      interleave(node, 5, 10);
      Path newer = Path.of(node.store().backup().get().path());
      assertThat(newer.getFileName().toString()).matches("[0-9]{10}");
      String asReleased = String.format(Locale.getDefault(), "%010d", 7);
      Files.move(older, older.resolveSibling(asReleased));

      var found = new Backups(node.config().cluster().store("main"), node.layout());

      assertThat(found.backups())
          .extracting(BackupCatalog.Entry::id)
          .containsExactlyInAnyOrder(asReleased, newer.getFileName().toString());
      assertThat(found.newest().orElseThrow().folder()).isEqualTo(newer);
    } finally {
      Locale.setDefault(usual);
    }
  }

  @ParameterizedTest(name = "after the switch: {0}")
  @ValueSource(booleans = {false, true})
  void aCrashDuringAScrubLeavesOneSnapshotAndTheTruthAboutIt(boolean switched) throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.APPEND_LOG)) {
      node.serve(NO_TRIMMING);
      interleave(node, 0, 5);
      Path backup = Path.of(node.store().backup().get().path());
      Path before = dir.resolve("before");
      TestNode.copy(backup, before);
      node.erased.add("ann");
      node.store().scrub().get();
      node.close();
      TestNode.copy(before.resolve("data"), backup.resolve("data"));
      if (!switched) {
        Files.write(
            backup.resolve("backup.json"), Files.readAllBytes(before.resolve("backup.json")));
        Files.delete(backup.resolve("data-1/checkpoint"));
      }
      TestNode.delete(node.layout().data());

      node.serve(NO_TRIMMING);

      assertThat(node.keysOf("bob")).isEqualTo(keys(0, 5));
      assertThat(residue(node).isEmpty()).isEqualTo(switched);
      assertThat(catalog(node).get(0).purged().contains(1)).isEqualTo(switched);
      node.store().scrub().get();
      assertThat(residue(node)).isEmpty();
    }
  }

  @Test
  void aScrubNeedsNoAuthorityAndSaysHowFarItGoes() throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.APPEND_LOG)) {
      node.serve(NO_TRIMMING);
      interleave(node, 0, 5);
      assertThat(node.store().backup().get().scrubbedThrough()).isZero();
      node.erased.add("ann");
      node.record.reachable = false;

      assertThat(node.store().scrub().get())
          .extracting(BackupInfo::scrubbedThrough)
          .containsOnly(1L);
      assertThat(residue(node)).isEmpty();
    }
  }

  @Test
  void aScrubDoesNotTrustThePurgeMarkThatCameWithTheData() throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.APPEND_LOG)) {
      node.serve(NO_TRIMMING);
      node.close();
      new PurgeMark(node.layout().data().resolve("current")).write(Positions.of(1));
      node.serve(NO_TRIMMING);
      interleave(node, 0, 5);
      node.store().backup().get();
      node.erased.add("ann");
      assertThat(catalog(node)).extracting(Entry::purged).contains(Positions.of(1));

      node.store().scrub().get();

      assertThat(residue(node)).isEmpty();
    }
  }

  @Test
  void onlyABackupTakenAfterThePurgeIsSaidToLackTheBytes() throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.APPEND_LOG)) {
      node.serve(NO_TRIMMING);
      interleave(node, 0, 5);
      node.erased.add("ann");
      node.sweep();
      node.store().backup().get();
      node.purge(Throttle.NONE);
      node.store().backup().get();

      assertThat(catalog(node)).extracting(Entry::swept).containsOnly(Positions.of(1));
      assertThat(catalog(node))
          .extracting(Entry::purged)
          .containsExactly(Positions.NONE, Positions.of(1));
      assertThat(residue(node)).isNotEmpty().allMatch(file -> file.startsWith("0000000001"));
    }
  }

  @Test
  void aPrimaryTakesAFreshBackupBeforeItsLastExpiresAndAReplicaJustDeletes() throws Exception {
    Tuning trimming = new Tuning(8192, Long.MAX_VALUE, 0, Duration.ZERO, 1);
    try (TestNode primary = new TestNode(dir, StoreKind.APPEND_LOG);
        TestNode replica = primary.replica()) {
      primary.schedule = ONE_SECOND;
      replica.schedule = ONE_SECOND;
      primary.serve(trimming);
      replica.serve(trimming);
      primary.put("bob", 0, 40);
      Path first = Path.of(primary.store().backup().get().path());
      Path replicas = Path.of(replica.store().backup().get().path());

      until(() -> Files.notExists(first) && Files.notExists(replicas));
      until(() -> primary.store().status().logStartOffset() > 0 && catalog(replica).isEmpty());

      // It is down for longer than its backups last, and loses its data meanwhile.
      primary.close();
      long expiresAtMs =
          catalog(primary).stream().mapToLong(Entry::expiresAtMs).max().orElseThrow();
      until(() -> System.currentTimeMillis() > expiresAtMs);
      TestNode.delete(primary.layout().data());
      primary.serve(trimming);
      assertThat(primary.keysOf("bob")).isEqualTo(keys(0, 40));
      until(() -> catalog(primary).stream().allMatch(entry -> entry.takenAtMs() > expiresAtMs));
      assertThat(catalog(primary)).isNotEmpty();
    }
  }

  private static List<Entry> catalog(TestNode node) throws IOException {
    return node.custody().backups().backups();
  }

  private static List<String> residue(TestNode node) throws IOException {
    return Residue.find(node.layout().backups(), MARKER, Residue.Decoder.NONE);
  }
}
