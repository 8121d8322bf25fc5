package dev.cenotaph.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.v1.LogPiece;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica starts again with the 200 records that it has served, and its primary has 205. */
class ServedMarkTest {
  private static final Duration LONG_ENOUGH = Duration.ofSeconds(3);

  private final ManualLoop loop = new ManualLoop();
  private final Replayer replayer = new Replayer(null, null, null, 200);
  private boolean opened = true;
  private Runnable onDisk = () -> {};
  private PrimaryLink.Receiver stream;

  private final OpenData data =
      Reflection.newProxy(
          OpenData.class,
          (proxy, method, arguments) -> {
            switch (method.getName()) {
              case "open" -> opened = true;
              case "follow" -> onDisk.run();
              default -> {}
            }
            return switch (method.getName()) {
              case "replayer" -> replayer;
              case "opened" -> opened;
              default -> 200L;
            };
          });

  private final PrimaryLink link =
      Reflection.newProxy(
          PrimaryLink.class,
          (proxy, method, arguments) -> {
            stream = (PrimaryLink.Receiver) arguments[1];
            return Reflection.newProxy(PrimaryLink.Subscription.class, (self, call, none) -> null);
          });

  @Test
  void itsOwnSlowDiskIsNoSilenceOfItsPrimary(@TempDir Path dir) {
    var served = new ServedMark(new FolderDisk(dir));
    served.closed(data);
    opened = false;
    var files = new ValueFiles(new FolderDisk(dir), null);
    var follower = new Follower(loop, link, data, files, served, frames -> frames, lineage -> {});
    follower.start();
    loop.pass(Duration.ZERO);

    onDisk =
        () -> {
          loop.spend(LONG_ENOUGH);
          served.maintain(data, follower);
        };
    stream.onPiece(LogPiece.newBuilder().setDurableOffset(205).build());
    loop.pass(Duration.ZERO);
    served.maintain(data, follower);
    assertThat(opened).isFalse();

    loop.pass(LONG_ENOUGH);
    served.maintain(data, follower);
    assertThat(opened).isTrue();
  }
}
