package dev.cenotaph.authority.recovery;

import java.util.Set;

/**
 * The operator's word on the erasures that a recovery cannot judge.
 *
 * @param spared subjects who are held instead, each with a request that waits
 * @param eraseOthers whether the rest go ahead. If not, any other such erasure stops the recovery.
 */
public record Ruling(Set<String> spared, boolean eraseOthers) {
  public static final Ruling NONE = new Ruling(Set.of(), false);
}
