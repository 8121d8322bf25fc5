package dev.cenotaph.authority.requests;

import dev.cenotaph.authority.state.v1.ClockSpan;
import java.util.concurrent.TimeUnit;

/** What the policy asks of a request at one time. Any doubt about that time makes it stricter. */
record Brakes(RequestDesk.Host host, PolicyLedger policy, ClockSpan now) {

  /** 0 if there is no grace period. */
  long graceEndMs(int graceS) {
    return graceS == 0 ? 0 : now.getLatestMs() + TimeUnit.SECONDS.toMillis(graceS);
  }

  /** Whether a token may ask for so many more subjects without an approval. */
  boolean fits(String by, long subjects) {
    return !policy.isLone(by)
        && (!policy.inForce().hasApproveAbove()
            || allowance(by).spent() + subjects <= policy.inForce().getApproveAbove());
  }

  /**
   * Counts subjects against the requester, unless they and those to follow would pass the limit.
   */
  boolean allows(String by, long subjects, long toFollow) {
    boolean fits = fits(by, subjects + toFollow);
    if (policy.inForce().hasApproveAbove()) {
      if (fits) {
        allowance(by).spend(subjects);
      } else if (host.atLevel5()) {
        allowance(by).save();
      }
    }
    return fits;
  }

  private Allowance allowance(String by) {
    return new Allowance(host, host.people().behind(by), now);
  }
}
