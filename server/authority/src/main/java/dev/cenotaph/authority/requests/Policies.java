package dev.cenotaph.authority.requests;

import com.google.common.primitives.Ints;
import dev.cenotaph.authority.state.Events;
import dev.cenotaph.authority.state.v1.BrakePolicy;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.RequestBatch;
import java.util.concurrent.TimeUnit;

/** Compares the policies of the brakes, and describes them for the audit trail. */
public final class Policies {
  public static final BrakePolicy NONE = BrakePolicy.getDefaultInstance();

  private Policies() {}

  /** The longer of the grace periods, and the lower of the limits. */
  public static BrakePolicy strictest(BrakePolicy one, BrakePolicy other) {
    return (limit(one) <= limit(other) ? one : other)
        .toBuilder().setGraceS(Math.max(one.getGraceS(), other.getGraceS())).build();
  }

  /**
   * The grace period that a request gets when its last hold ends. {@code last} is its last batch.
   */
  public static int renewedGraceS(BrakePolicy inForce, HeldRequest request, RequestBatch last) {
    // Below feature level 5, only the batch recorded the grace period.
    long ownS =
        request.getGraceS() == 0 && last.getStartsAtMs() != 0
            ? TimeUnit.MILLISECONDS.toSeconds(last.getStartsAtMs() - last.getAtMs())
            : request.getGraceS();
    return Math.max(inForce.getGraceS(), Ints.saturatedCast(ownS));
  }

  static long limit(BrakePolicy policy) {
    return policy.hasApproveAbove() ? policy.getApproveAbove() : Long.MAX_VALUE;
  }

  static Event.Builder event(String type, BrakePolicy policy, Intent intent) {
    return Events.of(type, intent)
        .putDetails("grace_s", Integer.toString(policy.getGraceS()))
        .putDetails(
            "approve_above",
            policy.hasApproveAbove() ? Long.toString(policy.getApproveAbove()) : "none");
  }
}
