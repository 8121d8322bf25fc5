package dev.cenotaph.participant;

/** Paces background work. {@link DutyCycle} is the usual one. */
public interface Throttle {
  Throttle NONE = () -> {};

  /**
   * Called between steps of the work, by one thread at a time. It may sleep, and it throws {@link
   * java.util.concurrent.CancellationException} to stop the work.
   */
  void rest();
}
