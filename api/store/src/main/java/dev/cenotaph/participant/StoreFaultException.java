package dev.cenotaph.participant;

import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.util.List;

/** The store reports faults, so nothing that it says of a subject's rows can be relied on. */
public final class StoreFaultException extends IOException {
  private static final long serialVersionUID = 1;

  public StoreFaultException(List<StoreFault> faults) {
    super(StoreFaults.sentence(faults));
  }

  /** For a fault that only one request has met, and that asking again will not end. */
  public StoreFaultException(String why) {
    super(why);
  }
}
