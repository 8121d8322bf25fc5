package dev.cenotaph.bench.faults;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.launcher.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** One node's process under faults that may overlap: it runs again when the last one ends. */
final class NodeControl {
  private static final long READY_POLL_MS = 20;

  private final LocalNode node;
  private final Path diskCopy;
  private int kills;
  private int pauses;

  NodeControl(LocalNode node, Path diskCopy) {
    this.node = node;
    this.diskCopy = diskCopy;
  }

  String name() {
    return node.name();
  }

  synchronized void kill() {
    kills++;
    node.kill();
  }

  synchronized void start() throws IOException {
    if (--kills == 0) {
      node.start();
      if (pauses > 0) {
        node.pause();
      }
    }
  }

  synchronized void pause() {
    pauses++;
    node.pause();
  }

  synchronized void resume() {
    if (--pauses == 0) {
      node.resume();
    }
  }

  /** Copies the data folder while the node runs. One more update, under a pause, makes it exact. */
  Folders.Mirror beginDiskCopy() throws IOException {
    FileTrees.delete(diskCopy);
    Folders.Mirror mirror = new Folders.Mirror(node.folder().data(), diskCopy);
    mirror.update();
    mirror.update();
    return mirror;
  }

  void emptyDisk() throws IOException {
    FileTrees.delete(node.folder().data());
  }

  void oldDisk() throws IOException {
    if (!Files.exists(diskCopy)) {
      throw new IOException("old_disk needs an earlier copy_disk of " + name());
    }
    emptyDisk();
    new Folders.Mirror(diskCopy, node.folder().data()).update();
  }

  /** Throws if the process has ended although no fault killed it. */
  synchronized void checkAlive() throws IOException {
    if (kills == 0 && !node.isRunning()) {
      throw new IOException(name() + " stopped by itself. Its last words:\n" + node.lastWords());
    }
  }

  boolean serves() throws InterruptedException {
    if (node.isReady()) {
      return true;
    }
    Thread.sleep(READY_POLL_MS);
    return false;
  }
}
