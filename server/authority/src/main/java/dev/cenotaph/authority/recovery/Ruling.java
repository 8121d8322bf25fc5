package dev.cenotaph.authority.recovery;

import java.util.Set;

/**
 * The operator's word on the erasures and revocations that a recovery cannot judge.
 *
 * @param spared subjects who are held instead, each with a request that waits
 * @param eraseOthers whether the rest go ahead. If not, any other such erasure stops the recovery.
 * @param keptTokens the names of tokens that go on working
 * @param revokeOthers likewise for the other tokens
 */
public record Ruling(
    Set<String> spared, boolean eraseOthers, Set<String> keptTokens, boolean revokeOthers) {
  public static final Ruling NONE = new Ruling(Set.of(), false);

  public Ruling(Set<String> spared, boolean eraseOthers) {
    this(spared, eraseOthers, Set.of(), false);
  }
}
