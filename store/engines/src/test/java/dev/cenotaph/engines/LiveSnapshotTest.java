package dev.cenotaph.engines;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.engines.search.SearchEngine;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.Sender;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A snapshot that writes overlap is of use with no log to replay. */
class LiveSnapshotTest {
  private static final Sender SENDER = Sender.newBuilder().setId(7).setStartedAtMs(1).build();

  @TempDir Path dir;
  private JournaledEngine live;

  @ParameterizedTest
  @EnumSource(names = {"QUEUE", "APPEND_LOG"})
  void itRemembersJustTheWritesWhoseRowsItHas(StoreKind kind) throws IOException {
    try (var engine =
        JournaledEngine.open(
            dir.resolve("data"), folder -> writingAroundSnapshots(Engines.of(kind).open(folder)))) {
      live = engine;
      engine.apply(List.of(put(1, "a")));
      engine.snapshot(dir.resolve("live"), new LogMarker(1, 1));
    }
    try (var engine = JournaledEngine.open(dir.resolve("quiet"), Engines.of(kind))) {
      engine.apply(List.of(put(1, "a"), put(2, "b")));
      engine.checkpoint(new LogMarker(1, 2));
    }

    assertThat(dir.resolve("live/stamps")).hasSameBinaryContentAs(dir.resolve("quiet/stamps"));
    try (var backup = JournaledEngine.open(dir.resolve("live"), Engines.of(kind))) {
      assertThat(backup.rows().scan("", 10, subject -> 0).rows()).hasSize(2);
    }
  }

  private RowEngine writingAroundSnapshots(RowEngine real) {
    return Reflection.newProxy(
        RowEngine.class,
        (proxy, method, arguments) -> {
          if (!method.getName().equals("snapshot")) {
            return method.invoke(real, arguments);
          }
          live.apply(List.of(put(2, "b")));
          method.invoke(real, arguments);
          live.apply(List.of(put(3, "c")));
          return null;
        });
  }

  @Test
  void aTextIndexThatIsAheadOfItsRowsIsBuiltAgain() throws IOException {
    try (var engine = new SearchEngine(dir.resolve("data"))) {
      engine.apply(List.of(put(1, "a")));
      engine.snapshot(dir.resolve("early"));
      engine.apply(List.of(put(2, "a"), put(3, "b")));
      engine.snapshot(dir.resolve("late"));
    }
    FileTrees.delete(dir.resolve("late/rows"));
    Files.move(dir.resolve("early/rows"), dir.resolve("late/rows"));

    try (var mixed = new SearchEngine(dir.resolve("late"))) {
      mixed.level();

      assertThat(mixed.search("invoice", "", 10, subject -> 0, WorkBudget.unlimited()).rows())
          .extracting(StoredRow::key)
          .containsExactly("a");
      assertThat(mixed.verifier().count(List.of(new Target("ann", Long.MAX_VALUE))))
          .containsExactly(1);
    }
  }

  private static Change put(long offset, String key) {
    return new Change.Put(
        offset,
        "ann",
        1,
        key,
        new Value.InMemory(ByteString.copyFromUtf8("invoice")),
        new Stamp(SENDER, offset, false, null));
  }
}
