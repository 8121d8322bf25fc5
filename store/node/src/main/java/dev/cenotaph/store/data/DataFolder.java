package dev.cenotaph.store.data;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.log.JsonFiles;
import dev.cenotaph.store.log.Lineage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A node's data folder, whose contents can be replaced while no engine has them open. A crash
 * leaves the old contents, none or the new, and a node recovers from any of those.
 */
public record DataFolder(Path root) {
  /** What the engine opens. */
  public Path current() {
    return root.resolve("current");
  }

  public LogMarker marker() throws IOException {
    return JournaledEngine.markerOf(current());
  }

  /**
   * The lineage of the log that the data last followed. A restore leaves it as it is. A damaged one
   * is unknown, so a repair sets aside whatever it then cannot show to be contained in what it
   * keeps.
   */
  public Lineage lineage() {
    try {
      return Lineage.read(new FolderDisk(root));
    } catch (JsonFiles.DamagedException e) {
      LoggerFactory.getLogger(DataFolder.class)
          .error("{}. It will be written again.", e.getMessage());
      return Lineage.NONE;
    }
  }

  public void keep(Lineage lineage) {
    if (!lineage.equals(lineage())) {
      lineage.write(new FolderDisk(root));
    }
  }

  /** Removes what an interrupted replacement left behind. */
  public void tidy() throws IOException {
    Folders.retire(incoming());
  }

  /** An empty folder to fill before {@link #swapIn}. The engine may still be open. */
  public Path prepare() throws IOException {
    tidy();
    DurableFiles.createFolder(incoming());
    return incoming();
  }

  /** Whether it holds files besides those that the engine opens. */
  public boolean isBeingReplaced() {
    return Files.exists(incoming());
  }

  /** The marker of what is ready for {@link #swapIn}. */
  public LogMarker incomingMarker() throws IOException {
    return JournaledEngine.markerOf(incoming());
  }

  /** Reads all that is ready for {@link #swapIn}, and says how it is damaged, if it is. */
  public @Nullable String damageInIncoming(StoreKind kind) throws IOException {
    try (JournaledEngine engine = JournaledEngine.open(incoming(), Engines.of(kind))) {
      engine.rows().check();
      return null;
    } catch (IOException | RuntimeException e) {
      return RowDamage.describe(e);
    }
  }

  /** The same, but nothing is left of it unless it is sound. */
  public @Nullable String dropIncomingIfDamaged(StoreKind kind) throws IOException {
    boolean sound = false;
    try {
      String damage = damageInIncoming(kind);
      sound = damage == null;
      return damage;
    } finally {
      if (!sound) {
        Io.checked(this::tidy);
      }
    }
  }

  /** Throws unless an engine can open what is ready for {@link #swapIn}, which then goes. */
  public void requireIncomingOpens(StoreKind kind) throws IOException {
    try {
      Io.checked(() -> JournaledEngine.open(incoming(), Engines.of(kind)).close());
    } catch (IOException e) {
      tidy();
      throw e;
    }
  }

  /** Gives what is ready for {@link #swapIn} another marker, and makes all of it durable. */
  public void relabelIncoming(LogMarker marker, StoreKind kind) throws IOException {
    Folders.sync(incoming());
    try (JournaledEngine engine = JournaledEngine.open(incoming(), Engines.of(kind))) {
      engine.checkpoint(marker);
    }
    DurableFiles.sync(root);
  }

  /** Leaves a note in what is ready for {@link #swapIn}. */
  public void noteInIncoming(ReplacedRows replaced) {
    replaced.writeTo(incoming());
  }

  public void swapIn() throws IOException {
    Folders.sync(incoming());
    Folders.retire(current());
    DurableFiles.rename(incoming(), current());
  }

  public void restore(Backup backup) throws IOException {
    copyIn(backup);
    swapIn();
  }

  /**
   * Gets a backup ready for {@link #swapIn}. It copies rather than links, because only the engine
   * knows which of its files never change.
   */
  public void copyIn(Backup backup) throws IOException {
    Folders.copy(backup.data(), prepare());
  }

  /** What is ready for {@link #swapIn}. */
  public Path incoming() {
    return root.resolve("incoming");
  }
}
