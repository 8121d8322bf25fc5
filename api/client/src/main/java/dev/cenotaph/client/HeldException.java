package dev.cenotaph.client;

import dev.cenotaph.protocol.v1.EraseResult;
import java.util.List;

/**
 * Some subjects are under a legal hold, and were not erased. Each request is saved, and starts by
 * itself when the subject's last hold ends. The call's other subjects were erased.
 */
public final class HeldException extends RuntimeException {
  private final transient List<EraseResult> results;

  private HeldException(List<EraseResult> results, long held) {
    super(held + " of " + results.size() + " subjects are under a legal hold, and were not erased");
    this.results = List.copyOf(results);
  }

  /** One for each subject, in order. A held one has a held request's number, and no erasure id. */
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
