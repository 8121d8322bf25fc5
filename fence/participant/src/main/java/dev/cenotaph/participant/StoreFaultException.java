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

  /** An erasure's last error is cut short, so this class's name must not take up its room. */
  static String describe(Exception error) {
    return error instanceof StoreFaultException
        ? String.valueOf(error.getMessage())
        : error.toString();
  }
}
