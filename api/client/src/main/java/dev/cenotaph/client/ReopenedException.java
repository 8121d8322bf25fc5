package dev.cenotaph.client;

import dev.cenotaph.protocol.v1.EraseResult;
import java.util.List;

/**
 * Some subjects were reopened after an earlier erasure, and were not erased, because a call that
 * names no generation may only repeat the request from before their return. The call's other
 * subjects were erased, or are held.
 */
public final class ReopenedException extends RuntimeException {
  private final transient List<EraseResult> results;

  private ReopenedException(List<EraseResult> results, long reopened) {
    super(
        reopened
            + " of "
            + results.size()
            + " subjects were reopened after an earlier erasure, and were NOT erased. If they have"
            + " asked again, erase them with their generation");
    this.results = List.copyOf(results);
  }

  /** One for each subject, in order. A reopened one has only its present generation. */
  public List<EraseResult> results() {
    return results;
  }

  static boolean leftAlone(EraseResult result) {
    return result.getErasureId() == 0 && result.getHeldRequest() == 0;
  }

  static List<EraseResult> unlessAny(List<EraseResult> results) {
    long reopened = results.stream().filter(ReopenedException::leftAlone).count();
    if (reopened > 0) {
      throw new ReopenedException(results, reopened);
    }
    return results;
  }
}
