package dev.cenotaph.store.data;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.store.log.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.InstantSource;

/**
 * The file that says when a backup was set aside. It is apart from the manifest, which a scrub may
 * be replacing meanwhile. Its modification time says when the node last ran.
 */
record SetAsideMark(Path backup, InstantSource clock) {
  private static final String NAME = "set-aside";
  private static final Duration LONG_STOP = Duration.ofHours(1);

  record Aside(int format, long atMs) {
    static final int FORMAT = 1;

    Aside {
      Formats.check(format, FORMAT);
    }
  }

  boolean exists() {
    return Files.exists(backup.resolve(NAME));
  }

  long atMs() {
    return Backup.readFile(backup, NAME, Aside.class).atMs();
  }

  void write(long atMs) throws IOException {
    Io.checked(() -> JsonFiles.write(new FolderDisk(backup), NAME, new Aside(Aside.FORMAT, atMs)));
    noteRunning();
  }

  void noteRunning() throws IOException {
    Files.setLastModifiedTime(backup.resolve(NAME), FileTime.from(clock.instant()));
  }

  /**
   * At a start. A long stop does not count towards the backup's retention, since it looks just like
   * a start on clocks that are all ahead.
   */
  void skipStop() throws IOException {
    if (exists()) {
      long stoppedMs = clock.millis() - Files.getLastModifiedTime(backup.resolve(NAME)).toMillis();
      if (Math.abs(stoppedMs) > LONG_STOP.toMillis()) {
        write(atMs() + stoppedMs);
      }
    }
  }
}
