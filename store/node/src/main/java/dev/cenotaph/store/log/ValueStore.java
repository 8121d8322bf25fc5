package dev.cenotaph.store.log;

import dev.cenotaph.engines.Value;
import java.io.IOException;

/**
 * Joins a folder of {@link ValueFiles} to uploads and engines, which pass large values by path and
 * know no {@link dev.cenotaph.core.Disk}.
 */
public interface ValueStore {
  /** Durably moves a staged value into the folder, under this name. */
  void moveIn(Value.InFile staged, String name) throws IOException;

  /** One of the folder's files, as an engine takes it. */
  Value.InFile value(String name, long size);
}
