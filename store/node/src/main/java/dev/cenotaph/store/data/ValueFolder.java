package dev.cenotaph.store.data;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.engines.Value;
import dev.cenotaph.store.log.ValueStore;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Large values in a folder of the file system.
 *
 * @param heldElsewhere whether other nodes have them too. The engine may then share these files,
 *     which halves what a value costs the disk. A shard's only log needs blocks of its own, because
 *     it is what repairs the engine's.
 */
public record ValueFolder(Path folder, boolean heldElsewhere) implements ValueStore {
  @Override
  public void moveIn(Value.InFile staged, String name) throws IOException {
    DurableFiles.rename(staged.file(), folder.resolve(name));
  }

  @Override
  public Value.InFile value(String name, long size) {
    return new Value.InFile(folder.resolve(name), size, 0, heldElsewhere);
  }
}
