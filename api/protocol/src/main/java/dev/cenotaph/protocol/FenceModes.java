package dev.cenotaph.protocol;

import dev.cenotaph.protocol.v1.LocalFence;

/**
 * Where a service's reads and writes are judged. Each change of mode has a higher <em>epoch</em>,
 * which is even for the local fence and odd for the gate.
 */
public final class FenceModes {
  public static final long FIRST_EPOCH = 1;

  private FenceModes() {}

  public static boolean isLocal(long epoch) {
    return epoch > FIRST_EPOCH && epoch % 2 == 0;
  }

  public static long epoch(LocalFence fence) {
    return Math.max(FIRST_EPOCH, fence.getEpoch());
  }

  /** Why a store cannot have a local fence, and the way on. */
  public static String guardAhead(String erasure) {
    return ("The subject of erasure %s has a guard from a reopening that a recovery has forgotten."
            + " The fence must be gate until that subject has been reopened, and if need be erased again")
        .formatted(erasure);
  }

  /** As the API spells it. A change takes effect once the service's database has it. */
  public static String text(LocalFence fence) {
    if (isLocal(fence.getEpoch())) {
      return fence.hasAwaitedFrom() ? "local" : "changing_to_local";
    }
    return fence.hasAwaitedFrom() ? "changing_to_gate" : "gate";
  }
}
