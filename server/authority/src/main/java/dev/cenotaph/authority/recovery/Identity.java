package dev.cenotaph.authority.recovery;

import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Hold;

/**
 * Tells holds and requests apart across histories, which may give one number to different things.
 */
record Identity(String subject, String text, String by, long atMs) {
  static Identity of(Hold hold) {
    return new Identity(
        hold.getSubject(), hold.getReason(), hold.getPlacedBy(), hold.getPlacedAtMs());
  }

  static Identity of(HeldRequest request) {
    return new Identity(
        request.getSubject(), request.getTicket(), request.getBy(), request.getAtMs());
  }
}
