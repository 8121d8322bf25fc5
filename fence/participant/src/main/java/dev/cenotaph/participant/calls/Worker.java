package dev.cenotaph.participant.calls;

import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Runs blocking calls on the loop {@code away}, and brings each result back to {@code home}. The
 * caller must be on {@code home}, which is checked.
 */
public record Worker(Loop away, Loop home) {
  public <T> void call(Io.Call<T> call, Consumer<T> succeeded, Consumer<Exception> failed) {
    home.checkOnLoop();
    callFromAnyThread(call, succeeded, failed);
  }

  public <T> void callFromAnyThread(
      Io.Call<T> call, Consumer<T> succeeded, Consumer<Exception> failed) {
    away.execute(
        () -> {
          try {
            T result = call.call();
            home.execute(() -> succeeded.accept(result));
          } catch (IOException | RuntimeException e) {
            home.execute(() -> failed.accept(e));
          }
        });
  }

  public void run(Io.Action action, Runnable succeeded, Consumer<Exception> failed) {
    call(
        () -> {
          action.run();
          return true;
        },
        ignored -> succeeded.run(),
        failed);
  }
}
