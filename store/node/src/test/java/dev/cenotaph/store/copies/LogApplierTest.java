package dev.cenotaph.store.copies;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.log.ChangeSink;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogEnvironment;
import dev.cenotaph.store.log.LogFolder;
import dev.cenotaph.store.log.LogSizes;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.OpenData;
import dev.cenotaph.store.replication.Replayer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogApplierTest {
  private static final ChangeSink SINK = (changes, through) -> completedFuture(null);

  @TempDir Path dir;

  /** If a future swallowed the failure, the copy would lead for ever and never serve. */
  @Test
  void aDiskThatFailsAfterTheLastFramesOfATakeoverEndsTheProcess() throws IOException {
    var loop = new ManualLoop();
    var random = new Random(1);
    LogFolder folder = Layout.logIn(dir.resolve("writes"));
    WriteLog.create(folder, WriteLog.newHistory(0, random), Lineage.NONE, random);
    try (WriteLog log = new WriteLog(folder)) {
      log.prepare(new LogEnvironment(loop, loop, random, LogSizes.withSegmentsOf(4096), n -> {}));
      log.append(List.of(new Frame(0, 1, 0, ByteString.EMPTY)));
      log.commit(1);
      OpenData data = dataOf(log.epochId());
      var full = new UncheckedIOException(new IOException("No space left on device"));
      CopyHost host =
          Reflection.newProxy(
              CopyHost.class,
              (proxy, method, arguments) -> {
                throw full;
              });

      new LogApplier(loop, log, new LogApplier.Target(data, SINK, host), damage -> {})
          .handOff(log.epochId() + 1);

      assertThatThrownBy(() -> loop.pass(Duration.ofSeconds(1))).isSameAs(full);
      assertThat(data.replayer().offset()).isOne();
    }
  }

  /** Data that has not opened yet, behind a gate that lets every replay through at once. */
  private static OpenData dataOf(long epochId) {
    Gate gate = Reflection.newProxy(Gate.class, (proxy, method, args) -> completedFuture(null));
    var replayer =
        new Replayer(gate, SINK, new Replayer.Counts(new AtomicLong(), new AtomicLong()), 0);
    return Reflection.newProxy(
        OpenData.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "replayer" -> replayer;
              case "epochId" -> epochId;
              case "opened" -> false;
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }
}
