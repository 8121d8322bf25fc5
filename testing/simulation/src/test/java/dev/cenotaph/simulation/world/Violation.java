package dev.cenotaph.simulation.world;

/** A broken promise, which ends the run. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  private final Promise promise;

  Violation(Promise promise, String detail, Throwable cause) {
    super(promise + ": " + detail, cause);
    this.promise = promise;
  }

  public Promise promise() {
    return promise;
  }
}
