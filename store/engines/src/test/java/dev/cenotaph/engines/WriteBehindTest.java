package dev.cenotaph.engines;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WriteBehindTest {
  private static final int STEP = DiskBudget.STEP_BYTES;

  @TempDir Path folder;
  private final CountDownLatch diskHasRoom = new CountDownLatch(1);

  @Test
  void aWriterWaitsOnlyOnceTooMuchIsOwed() throws Exception {
    byte[] bytes = new byte[4 * STEP];
    new Random(1).nextBytes(bytes);
    long drawnBytes = DiskBudget.node().totalBytes();
    try (var behind = heldUp();
        OutputStream out = behind.create(folder.resolve("file"))) {
      out.write(bytes);
      assertThat(folder.resolve("file")).hasBinaryContent(bytes);
      assertThat(behind.isCaughtUp()).isFalse();

      var more = CompletableFuture.runAsync(() -> Io.run(() -> out.write(bytes)));
      Thread.sleep(100);
      assertThat(more).isNotDone();

      diskHasRoom.countDown();
      more.join();
      behind.catchUp();
      assertThat(DiskBudget.node().totalBytes() - drawnBytes).isGreaterThanOrEqualTo(6L * STEP);
    }
  }

  @Test
  void filesThatWereFreedMeanwhileStayFreedAndNoneStaysMapped() throws IOException {
    try (var behind = heldUp()) {
      for (String name : new String[] {"deleted", "cut", "kept"}) {
        try (OutputStream out = behind.create(folder.resolve(name))) {
          out.write(new byte[STEP]);
        }
      }
      Files.delete(folder.resolve("deleted"));
      Files.write(folder.resolve("cut"), new byte[1]);

      diskHasRoom.countDown();
      CompletableFuture.runAsync(() -> {}, behind::execute).join();

      assertThat(folder.resolve("deleted")).doesNotExist();
      assertThat(folder.resolve("cut")).hasSize(1);
      assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(folder.toString());
    }
  }

  private WriteBehind heldUp() {
    var behind = new WriteBehind(folder, 4L * STEP);
    behind.execute(() -> Uninterruptibles.awaitUninterruptibly(diskHasRoom));
    return behind;
  }
}
