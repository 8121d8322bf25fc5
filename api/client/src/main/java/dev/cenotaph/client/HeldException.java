package dev.cenotaph.client;

import dev.cenotaph.protocol.v1.EraseResult;
import java.util.List;

/**
 * Some subjects were not erased, because a legal hold or the brakes keep their requests waiting.
 * Each request is saved, and starts by itself once nothing holds it back. The call's other subjects
 * were erased.
 */
public final class HeldException extends RuntimeException {
  private final transient List<EraseResult> results;

  private HeldException(List<EraseResult> results, long held) {
    super(
        held
            + " of "
            + results.size()
            + " subjects were not erased, and wait for a legal hold, a grace period or an approval");
    this.results = List.copyOf(results);
  }

  /** One for each subject, in order. One that waits has its request's number, and no erasure id. */
  public List<EraseResult> results() {
    return results;
  }

  static List<EraseResult> unlessAny(List<EraseResult> results) {
    long held = results.stream().filter(result -> result.getHeldRequest() != 0).count();
    if (held > 0) {
      throw new HeldException(results, held);
    }
    return results;
  }
}
