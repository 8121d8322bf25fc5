package dev.cenotaph.launcher;

/** Runs a clean-up once: when it is closed, or sooner if the JVM is told to end, as by Ctrl-C. */
public final class ExitGuard implements AutoCloseable {
  private final Runnable cleanUp;
  private final Thread hook = new Thread(this::runOnce, "clean-up");
  private boolean done;

  public ExitGuard(Runnable cleanUp) {
    this.cleanUp = cleanUp;
    Runtime.getRuntime().addShutdownHook(hook);
  }

  private synchronized void runOnce() {
    if (!done) {
      done = true;
      cleanUp.run();
    }
  }

  @Override
  public void close() {
    runOnce();
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException alreadyEnding) {
      // The hook has nothing left to do.
    }
  }
}
