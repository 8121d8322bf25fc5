package dev.cenotaph.hub.s3;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Io;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.StoreFailure;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tries on the real server what the fence relies on, with keys that are no subject's. Some servers
 * ignore a PUT's condition, and some check it only as the request begins. Thread-safe.
 */
final class ConditionProbe {
  private static final int FILL_BYTES = 4096;

  /** For the server to have begun on a fill. */
  private static final Duration HEAD_START = Duration.ofMillis(300);

  /** A server may make a deletion wait for a fill, which is safe too. */
  private static final Duration FOR_THE_DELETION = Duration.ofSeconds(4);

  private static final Set<Integer> REFUSALS = Set.of(404, 409, 412);

  private static final int ATTEMPTS = 3;

  /** A server may hang up on an upload that it refuses, and such a trial proves nothing. */
  private static final String HUNG_UP = "the server hung up on a trial upload";

  private final S3Calls calls;
  private final BucketKeys keys;
  private final SideBySide threads;
  private final Supplier<Optional<String>> recentFlaw =
      Suppliers.memoizeWithExpiration(() -> Io.call(this::flaw), Duration.ofMinutes(1));
  private volatile boolean passed;

  /** The key of a trial that could not be removed. No other is written until it has gone. */
  private volatile @Nullable String leftOver;

  ConditionProbe(S3Calls calls, BucketKeys keys, SideBySide threads) {
    this.calls = calls;
    this.keys = keys;
    this.threads = threads;
  }

  /** Once the server has passed, this costs nothing. */
  void require() throws StoreFailure {
    Optional<String> flaw;
    try {
      flaw = passed ? Optional.empty() : recentFlaw.get();
    } catch (UncheckedIOException e) {
      throw (StoreFailure) requireNonNull(e.getCause());
    }
    if (flaw.isPresent()) {
      throw new StoreFailure("the server " + flaw.get() + ", so this bucket can only be counted");
    }
    passed = true;
  }

  private Optional<String> flaw() throws StoreFailure {
    // Some servers create a mistyped bucket at the first PUT, and it would then count zero.
    calls.ping();
    if (calls.locksNewObjects()) {
      return Optional.of("locks every new object under a default retention");
    }
    removeLeftOver();
    for (int attempt = 1; ; attempt++) {
      String key = keys.forProbe();
      leftOver = key;
      try {
        return Optional.ofNullable(flaw(key));
      } catch (StoreFailure e) {
        if (!HUNG_UP.equals(e.getMessage()) || attempt == ATTEMPTS) {
          throw e;
        }
      } finally {
        removeLeftOver();
      }
    }
  }

  private void removeLeftOver() throws StoreFailure {
    String key = leftOver;
    if (key != null) {
      sweep(key);
      leftOver = null;
    }
  }

  private @Nullable String flaw(String key) throws StoreFailure {
    ObjectStore.Upload first = reserve(key);
    if (calls.createPlaceholder(key).isPresent()) {
      return "ignores If-None-Match";
    }
    int unsigned = put(new ObjectStore.Upload(first.url(), Map.of()), () -> {});
    if (unsigned / 100 == 2) {
      return "accepts a signed URL without its If-Match";
    }
    if (unsigned / 100 != 4 || unsigned == 408 || unsigned == 429) {
      throw provesNothing(unsigned);
    }
    if (!fill(first, () -> {})) {
      return "refuses an upload whose If-Match is right";
    }
    if (fill(first, () -> {})) {
      return "ignores If-Match";
    }
    if (sweep(key) == 0 || calls.head(key).isPresent()) {
      return "does not at once list and delete a new object";
    }

    ObjectStore.Upload late = reserve(key);
    sweep(key);
    if (fill(late, () -> {})) {
      return "accepts an upload for an object that was deleted";
    }
    return survivesSweep(reserve(key), key)
        ? "finishes an upload whose object was deleted meanwhile"
        : null;
  }

  private boolean survivesSweep(ObjectStore.Upload slow, String key) throws StoreFailure {
    CountDownLatch begun = new CountDownLatch(1);
    CountDownLatch swept = new CountDownLatch(1);
    Runnable pause =
        () -> {
          begun.countDown();
          boolean unused = Uninterruptibles.awaitUninterruptibly(swept, FOR_THE_DELETION);
        };
    SideBySide.Task<Boolean> sweeper =
        () -> {
          if (!Uninterruptibles.awaitUninterruptibly(begun, S3Calls.TIMEOUT)) {
            throw new StoreFailure("a trial upload did not begin");
          }
          Uninterruptibles.sleepUninterruptibly(HEAD_START);
          sweep(key);
          swept.countDown();
          return true;
        };
    threads.run(List.of(() -> fill(slow, pause), sweeper));
    return calls.head(key).isPresent() || !calls.first(key, 1).isEmpty();
  }

  private ObjectStore.Upload reserve(String key) throws StoreFailure {
    return calls.signFill(
        key,
        calls
            .createPlaceholder(key)
            .orElseThrow(
                () -> new StoreFailure("the server refuses to create an object at a free key")));
  }

  private long sweep(String key) throws StoreFailure {
    return calls.removeAll(key, S3Calls.PAGE);
  }

  /** Whether it was accepted. An error that says nothing of the condition proves nothing. */
  private static boolean fill(ObjectStore.Upload upload, Runnable beforeLastByte)
      throws StoreFailure {
    int status = put(upload, beforeLastByte);
    if (status != 200 && !REFUSALS.contains(status)) {
      throw provesNothing(status);
    }
    return status == 200;
  }

  private static StoreFailure provesNothing(int status) {
    return new StoreFailure("a trial upload was answered with " + status);
  }

  private static int put(ObjectStore.Upload upload, Runnable beforeLastByte) throws StoreFailure {
    try {
      var call =
          (HttpURLConnection) URI.create(upload.url()).toURL().openConnection(Proxy.NO_PROXY);
      try {
        call.setRequestMethod("PUT");
        call.setInstanceFollowRedirects(false);
        call.setConnectTimeout((int) S3Calls.TIMEOUT.toMillis());
        call.setReadTimeout((int) S3Calls.TIMEOUT.toMillis());
        call.setDoOutput(true);
        call.setFixedLengthStreamingMode(FILL_BYTES);
        call.setRequestProperty("Connection", "close");
        upload.headers().forEach(call::setRequestProperty);
        try (OutputStream body = call.getOutputStream()) {
          body.write(new byte[FILL_BYTES - 1]);
          body.flush();
          beforeLastByte.run();
          body.write(0);
        }
        return call.getResponseCode();
      } finally {
        call.disconnect();
      }
    } catch (IOException e) {
      throw new StoreFailure(
          e instanceof SocketTimeoutException || e instanceof ConnectException
              ? "a trial upload got no answer"
              : HUNG_UP);
    }
  }
}
