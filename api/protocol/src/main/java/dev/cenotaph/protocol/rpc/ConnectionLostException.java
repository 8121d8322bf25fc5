package dev.cenotaph.protocol.rpc;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The cause of a call's status when a connection ends on which the node had answered. The node may
 * well be up, since it cuts off a caller that pauses while it is short of room.
 */
public final class ConnectionLostException extends IOException {
  ConnectionLostException(@Nullable Throwable cause) {
    super(cause);
  }
}
