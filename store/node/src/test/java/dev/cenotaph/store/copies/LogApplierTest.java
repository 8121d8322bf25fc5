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
import java.util.concurrent.atomic.AtomicBoolean;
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
    try (WriteLog log = emptyLog(loop)) {
      receive(log, 1);
      OpenData data = dataOf(log.epochId(), new AtomicBoolean());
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

  @Test
  void dataOpensOnlyOnceItHasWhatThePrimaryHadLately() throws IOException {
    var loop = new ManualLoop();
    var opened = new AtomicBoolean();
    try (WriteLog log = emptyLog(loop)) {
      CopyHost uncrowded = Reflection.newProxy(CopyHost.class, (self, method, arguments) -> false);
      var target = new LogApplier.Target(dataOf(log.epochId(), opened), SINK, uncrowded);
      var applier = new LogApplier(loop, log, target, damage -> {});
      receive(log, 1);
      applier.advance(3);
      loop.pass(Duration.ofSeconds(10));
      assertThat(opened).isFalse();

      receive(log, 3);
      applier.advance(5);
      loop.pass(Duration.ofSeconds(1));
      assertThat(opened).isFalse();

      receive(log, 5);
      applier.advance(6);
      loop.pass(Duration.ofSeconds(1));
      assertThat(opened).isTrue();
    }
  }

  private WriteLog emptyLog(ManualLoop loop) throws IOException {
    var random = new Random(1);
    LogFolder folder = Layout.logIn(dir.resolve("writes"));
    WriteLog.create(folder, WriteLog.newHistory(0, random), Lineage.NONE, random);
    var log = new WriteLog(folder);
    log.prepare(
        new LogEnvironment(loop, loop, loop, random, LogSizes.withSegmentsOf(4096), n -> {}));
    return log;
  }

  private static void receive(WriteLog log, long through) {
    log.append(List.of(new Frame(log.durableOffset(), through, 0, ByteString.EMPTY)));
    log.commit(through);
  }

  /** Data that has not opened yet, behind a gate that lets every replay through at once. */
  private static OpenData dataOf(long epochId, AtomicBoolean opened) {
    Gate gate = Reflection.newProxy(Gate.class, (proxy, method, args) -> completedFuture(null));
    var replayer =
        new Replayer(gate, SINK, new Replayer.Counts(new AtomicLong(), new AtomicLong()), 0);
    return Reflection.newProxy(
        OpenData.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "replayer" -> replayer;
              case "epochId" -> epochId;
              case "opened" -> opened.get();
              case "open" -> opened.getAndSet(true);
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }
}
