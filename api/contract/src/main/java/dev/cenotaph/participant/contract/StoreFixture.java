package dev.cenotaph.participant.contract;

import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.Verifier;
import java.util.List;

/** A real store, as {@link EngineContract} drives it. One thread makes every call. */
public interface StoreFixture {
  /** A row to write. No two rows of a subject have the same key, and the value is up to you. */
  record Row(String subject, long generation, String key) {}

  /** Asked for again after every crash and restore. */
  Engine engine();

  /** Asked for again after every crash and restore. */
  Verifier verifier();

  /** Stores rows durably, beneath the gate: nothing may refuse them, even for a swept subject. */
  void write(List<Row> rows) throws Exception;

  /** Stops the store as abruptly as it can be stopped, and opens it again. */
  void crash() throws Exception;

  /** Takes a backup, in the way that the store's operators would. */
  void backUp() throws Exception;

  /** Replaces the store with the latest backup, and opens it without rolling forward. */
  void restore() throws Exception;

  void close() throws Exception;
}
