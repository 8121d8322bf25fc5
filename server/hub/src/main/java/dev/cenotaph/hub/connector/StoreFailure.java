package dev.cenotaph.hub.connector;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;

/**
 * A call that gave no usable answer. The message reaches erasures' status and the audit log, so it
 * never quotes what the store said, which may be personal data.
 */
public final class StoreFailure extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean timedOut;
  private final boolean mayStillRun;
  private final ImmutableList<String> unlisted;

  public StoreFailure(String message) {
    this(message, /* timedOut= */ false);
  }

  public StoreFailure(String message, boolean timedOut) {
    this(message, timedOut, /* mayStillRun= */ timedOut);
  }

  private StoreFailure(String message, boolean timedOut, boolean mayStillRun) {
    this(message, timedOut, mayStillRun, ImmutableList.of());
  }

  private StoreFailure(
      String message, boolean timedOut, boolean mayStillRun, ImmutableList<String> unlisted) {
    super(message);
    this.unlisted = unlisted;
    this.timedOut = timedOut;
    this.mayStillRun = mayStillRun;
  }

  /** For a count that is withheld, since these tables may have rows that no erasure reaches. */
  public static StoreFailure ofUnlisted(String message, List<String> tables) {
    return new StoreFailure(
        message, /* timedOut= */ false, /* mayStillRun= */ false, ImmutableList.copyOf(tables));
  }

  public List<String> unlisted() {
    return unlisted;
  }

  /** For a call that may have reached the store, and whose end was not seen. */
  public static StoreFailure unanswered(String message) {
    return new StoreFailure(message, /* timedOut= */ false, /* mayStillRun= */ true);
  }

  /**
   * For a call whose connection failed, and whose socket has no read timeout that could have run
   * out. It is {@link #unanswered}, with the text {@code otherwise}, unless it cannot have been
   * sent.
   */
  public static StoreFailure ofBrokenCall(String call, Throwable failure, String otherwise) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof ConnectException || cause instanceof SocketTimeoutException) {
        return new StoreFailure(call + " could not connect");
      } else if (cause instanceof UnknownHostException) {
        return new StoreFailure(call + " could not find the service's host");
      } else if (cause instanceof SSLHandshakeException) {
        return new StoreFailure(call + " failed in TLS; check the service's certificate");
      }
    }
    return unanswered(call + " " + otherwise);
  }

  /** This failure of an earlier step, as that of a call which was therefore never sent. */
  public StoreFailure beforeTheCall() {
    return new StoreFailure(toString(), timedOut, /* mayStillRun= */ false);
  }

  /** Whether the store may yet act on the call. */
  public boolean mayStillRun() {
    return mayStillRun;
  }

  public boolean timedOut() {
    return timedOut;
  }

  @Override
  @SuppressWarnings("OverrideThrowableToString") // Operators read it, without the class's name.
  public String toString() {
    return String.valueOf(getMessage());
  }
}
