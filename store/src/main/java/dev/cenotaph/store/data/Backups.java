package dev.cenotaph.store.data;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A node's backups, in numbered folders. One is built under another name and renamed when it is
 * durable. One thread takes and prunes them; any may look and pin.
 */
public final class Backups {
  private static final int RETAINED = 2;

  private final Path root;
  private final List<Backup> oldestFirst = new ArrayList<>();
  private final Multiset<Backup> pinned = HashMultiset.create();
  private long lastNumber;

  public Backups(Path root) throws IOException {
    this.root = root;
    DurableFiles.createFolder(root);
    Folders.retire(draft());
    for (Path folder : MoreFiles.listFiles(root).stream().sorted().toList()) {
      String name = folder.getFileName().toString();
      if (name.matches("\\d{10}")) {
        oldestFirst.add(Backup.read(folder));
        lastNumber = Long.parseLong(name);
      }
    }
  }

  public synchronized List<Backup> all() {
    return List.copyOf(oldestFirst);
  }

  public Optional<Backup> newest() {
    return all().stream().reduce((older, newer) -> newer);
  }

  /**
   * Takes a backup while the engine runs.
   *
   * @param applied how far the log had been applied before this call
   */
  public Backup take(JournaledEngine engine, LogMarker applied) throws IOException {
    Path folder = root.resolve("%010d".formatted(++lastNumber));
    long takenAtMs = System.currentTimeMillis();
    try {
      DurableFiles.createFolder(draft());
      engine.snapshot(draft().resolve(Backup.DATA), applied);
      var manifest = new Backup.Manifest(Backup.Manifest.FORMAT, takenAtMs, Folders.bytes(draft()));
      DurableFiles.replace(
          draft().resolve(Backup.MANIFEST), Json.MAPPER.writeValueAsBytes(manifest));
      DurableFiles.rename(draft(), folder);
    } finally {
      Folders.delete(draft());
    }
    Backup backup = Backup.read(folder);
    synchronized (this) {
      oldestFirst.add(backup);
    }
    prune();
    return backup;
  }

  /** Deletes all but the newest backups and those that are pinned. */
  public void prune() throws IOException {
    List<Backup> expired;
    synchronized (this) {
      expired =
          oldestFirst.stream()
              .limit(Math.max(0, oldestFirst.size() - RETAINED))
              .filter(backup -> !pinned.contains(backup))
              .toList();
      oldestFirst.removeAll(expired);
    }
    for (Backup backup : expired) {
      Folders.retire(backup.folder());
    }
  }

  /** Keeps the newest backup, and so the log that follows it, until it is {@link #unpin}ned. */
  public synchronized Optional<Backup> pinNewest() {
    Optional<Backup> newest = newest();
    newest.ifPresent(pinned::add);
    return newest;
  }

  public synchronized void unpin(Backup backup) {
    pinned.remove(backup);
  }

  private Path draft() {
    return root.resolve("draft");
  }
}
