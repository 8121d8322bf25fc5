package dev.cenotaph.store.log;

import dev.cenotaph.engines.LogSegment;
import java.io.IOException;

/**
 * Joins a folder of segments to an engine that borrows them. Engines take files by path, and know
 * no {@link dev.cenotaph.core.Disk}.
 */
public interface Lender {
  /** For a folder whose files can have no other name. */
  Lender NONE =
      new Lender() {
        @Override
        public boolean link(String name, LogSegment.Name as) {
          return false;
        }

        @Override
        public boolean isShared(String name) {
          return false;
        }
      };

  /** Gives one of the folder's files another name, and says whether it has. */
  boolean link(String name, LogSegment.Name as) throws IOException;

  /** Whether the file has another name, so that it must not be written over. */
  boolean isShared(String name);
}
