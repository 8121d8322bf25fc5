package dev.cenotaph.participant.contract;

import dev.cenotaph.participant.Custody;
import java.util.List;

/** A real store, as {@link CustodyContract} drives it. Each row's value must contain its key. */
public interface CustodyFixture extends StoreFixture {
  /** Asked for again after every crash and restore. */
  Custody custody();

  /** Stores a row durably where the store's look-up by subject will not find it, if it can. */
  void plantUnindexed(Row row) throws Exception;

  /** Which of the store's files hold this text in any form, backups aside. See {@link Residue}. */
  List<String> filesHolding(String marker) throws Exception;
}
