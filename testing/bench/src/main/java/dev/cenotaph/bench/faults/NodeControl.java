package dev.cenotaph.bench.faults;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.launcher.NodeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** One node's process under faults that may overlap: it runs again when the last one ends. */
final class NodeControl {
  private static final long READY_POLL_MS = 20;

  private final LocalNode node;
  private final Path diskCopy;
  private int kills;
  private int pauses;
  private volatile boolean destroyed;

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

  /** Like {@link #kill}, but by the given means of stopping cleanly. */
  synchronized void stop(Consumer<String> cleanly) {
    kills++;
    cleanly.accept(name());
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

  void destroy() throws IOException {
    destroyed = true;
    NodeFolder folder = node.folder();
    for (Path path : List.of(folder.data(), folder.log(), folder.backups(), folder.auditSpool())) {
      FileTrees.delete(path);
    }
  }

  /** Whether it has been destroyed, and has not served since. */
  boolean blank() {
    return destroyed;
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
      destroyed = false;
      return true;
    }
    Thread.sleep(READY_POLL_MS);
    return false;
  }
}
