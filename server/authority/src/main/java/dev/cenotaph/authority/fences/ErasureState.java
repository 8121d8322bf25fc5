package dev.cenotaph.authority.fences;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Ascii;
import dev.cenotaph.authority.requests.RequestTerms;
import dev.cenotaph.authority.state.ControlView;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.ErasureOrBuilder;

/**
 * How a request stands. Status, lists, reports, certificates and webhooks all take it from here.
 */
public enum ErasureState {
  PARTIAL,
  SETTLED,
  COMPLETE,
  HELD,
  WAITING,
  CANCELLED;

  public static ErasureState of(ErasureOrBuilder erasure) {
    return of(
        erasure.getPendingStoresCount() > 0,
        erasure.getWeakerStoresCount() > 0,
        erasure.getRetainedCount() > 0);
  }

  static ErasureState of(boolean awaitsAStore, boolean hasWeakerStore, boolean keepsRows) {
    if (awaitsAStore) {
      return PARTIAL;
    }
    return hasWeakerStore || keepsRows ? SETTLED : COMPLETE;
  }

  /** For a request that has no tombstone. {@code waiting} is what {@link #waiting} gives. */
  public static ErasureState of(HeldRequest request, Positions waiting) {
    if (request.getCancelledAtMs() != 0) {
      return CANCELLED;
    }
    return waiting.contains(request.getNumber()) ? WAITING : HELD;
  }

  /** The requests that wait for the brakes, and for no hold. */
  public static Positions waiting(ControlView controls) {
    return controls.brakes().braked().minus(controls.holds().numbers().held());
  }

  /** The requests that wait for a hold, whether or not they wait for the brakes too. */
  public static Positions held(ControlView controls) {
    return controls.holds().numbers().waiting().minus(waiting(controls));
  }

  public boolean atRisk(long dueAtMs) {
    return (this == PARTIAL || this == HELD || this == WAITING)
        && RequestTerms.atRisk(dueAtMs, System.currentTimeMillis());
  }

  /** As the API spells it. */
  @JsonValue
  public String text() {
    return Ascii.toLowerCase(name());
  }
}
