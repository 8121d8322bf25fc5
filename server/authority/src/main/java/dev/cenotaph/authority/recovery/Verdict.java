package dev.cenotaph.authority.recovery;

import dev.cenotaph.authority.recovery.Dossier.Extra;
import dev.cenotaph.authority.recovery.Dossier.LeftErased;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.protocol.Generations;
import java.util.ArrayList;
import java.util.List;

/**
 * Where one subject ends up. To apply an erasure that is in doubt may destroy rows that were meant
 * to stay, and to leave it out may serve an erased subject. So only the operator settles it.
 *
 * @param generation the subject's after the recovery
 * @param doubts why the operator must rule on the subject, if at all
 * @param asked who asked for the erasure that is in doubt
 * @param waits whether that erasure becomes a held request
 */
record Verdict(long generation, List<String> doubts, Intent asked, boolean waits) {
  /** A subject who is in doubt and not spared is erased. */
  static Verdict of(Dossier dossier, boolean spared) {
    long highest = dossier.highest();
    boolean endsLive = !Generations.isTombstone(highest);
    List<String> doubts = new ArrayList<>();
    Extra firstInDoubt = null;
    for (Extra extra : dossier.extras) {
      boolean erases = Generations.isTombstone(extra.generation());
      String doubt =
          erases && extra.doubt() == null && dossier.heldBefore(extra.generation())
              ? "%s has erased %s".formatted(extra.source(), dossier.subject)
              : extra.doubt();
      if (doubt != null && (erases || extra.generation() == highest)) {
        doubts.add(doubt);
        firstInDoubt = erases && firstInDoubt == null ? extra : firstInDoubt;
      }
    }
    List<LeftErased> undone = endsLive ? dossier.leftErased : List.of();
    undone.stream()
        .findFirst()
        .map(
            left ->
                "%s has %s erased, and another source has reopened them, in an unknown order"
                    .formatted(left.source(), dossier.subject))
        .ifPresent(doubts::add);
    if (doubts.isEmpty()) {
      return new Verdict(highest, doubts, Chain.UNKNOWN, false);
    }
    Intent asked =
        firstInDoubt != null
            ? firstInDoubt.intent()
            : undone.stream()
                .map(LeftErased::intent)
                .findFirst()
                .orElseGet(dossier::erasureBeforeReopening);
    if (spared) {
      return new Verdict(
          firstInDoubt == null ? highest : firstInDoubt.generation() - 1, doubts, asked, true);
    }
    // No source has this last erasure, so none can have ended a hold on the reopened subject.
    boolean held =
        endsLive && dossier.holds.stream().anyMatch(hold -> hold.generation() == highest);
    return new Verdict(endsLive && !held ? highest + 1 : highest, doubts, asked, held);
  }
}
