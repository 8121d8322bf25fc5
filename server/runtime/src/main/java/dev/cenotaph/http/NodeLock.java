package dev.cenotaph.http;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.Closer;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.PrivateFiles;
import dev.cenotaph.protocol.config.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/**
 * Keeps a second process out of a node's folders. Each lock file lies beside its folder, so that it
 * holds while a restore replaces the folder.
 *
 * <p>It also closes the folders to other accounts. An operator, or an earlier release, may have
 * made them under any umask.
 */
public final class NodeLock implements Closeable {
  private final Closer held = Closer.create();

  private NodeLock() {}

  /** Takes the locks, or throws an exception that names the folder in use. */
  public static NodeLock acquire(NodeConfig config) throws IOException {
    NodeLock lock = new NodeLock();
    try {
      lock.take(config.name(), config.self().dataDir());
      PrivateFiles.restrict(Path.of(config.self().dataDir()));
      NodeConfig.Folders folders = config.folders();
      if (folders != null) {
        lock.take(config.name(), folders.log());
        for (String folder : List.of(folders.log(), folders.backups(), folders.auditSpool())) {
          PrivateFiles.restrict(Path.of(folder));
        }
      }
      return lock;
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  private void take(String node, String folder) throws IOException {
    Path file = Path.of(Path.of(folder) + ".lock");
    DurableFiles.createFolder(file.resolveSibling(""));
    if (held.register(FileChannel.open(file, CREATE, WRITE)).tryLock() == null) {
      throw new IOException("another process is using " + folder + "; is " + node + " running?");
    }
  }

  @Override
  public void close() throws IOException {
    held.close();
  }
}
