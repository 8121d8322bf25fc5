package dev.cenotaph.client;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * A client's limits. Those on writes apply to each shard apart, so a shard that is down holds up no
 * other.
 *
 * @param deadline how long a request waits for its answer, and a write for a connection, through
 *     any takeover. Keep it above the 10 s that a node waits for the authority
 * @param linger the longest that a write waits for the reply to the batch ahead of it before it
 *     leaves anyway. It grows, up to eightfold, once more than three batches are unanswered
 */
public record ClientOptions(
    Duration deadline,
    Duration linger,
    int maxWritesPerNode,
    long maxBytesPerNode,
    ResendListener resends) {
  public static final ClientOptions DEFAULT =
      new ClientOptions(Duration.ofSeconds(15), Duration.ofMillis(8), 65_536, 32 << 20);

  public ClientOptions {
    checkArgument(deadline.toMillis() > 0, "The deadline must be at least 1 ms");
    checkArgument(linger.toMillis() > 0, "The linger must be at least 1 ms");
    checkArgument(maxWritesPerNode > 0 && maxBytesPerNode > 0, "The limits must be positive");
  }

  public ClientOptions(
      Duration deadline, Duration linger, int maxWritesPerNode, long maxBytesPerNode) {
    this(deadline, linger, maxWritesPerNode, maxBytesPerNode, ResendListener.NONE);
  }

  public ClientOptions withDeadline(Duration value) {
    return new ClientOptions(value, linger, maxWritesPerNode, maxBytesPerNode, resends);
  }

  public ClientOptions withLinger(Duration value) {
    return new ClientOptions(deadline, value, maxWritesPerNode, maxBytesPerNode, resends);
  }

  public ClientOptions withLimits(int writesPerNode, long bytesPerNode) {
    return new ClientOptions(deadline, linger, writesPerNode, bytesPerNode, resends);
  }

  public ClientOptions withResends(ResendListener listener) {
    return new ClientOptions(deadline, linger, maxWritesPerNode, maxBytesPerNode, listener);
  }
}
