package dev.cenotaph.protocol;

import com.google.common.base.Ascii;
import io.grpc.Status;
import java.util.Optional;

/**
 * The reasons of an unavailable authority node on which a caller can act. Over HTTP, one is the
 * problem's {@code reason}. Frames carry no trailers, so a status has it as its description's
 * label.
 */
public enum Unavailability {
  /** No leader or majority answered the node in time. An election may end that. */
  NO_MAJORITY,
  /** The change is committed, but too little outside the authority's disks shows it. */
  UNCONFIRMED;

  public String reason() {
    return Ascii.toLowerCase(name());
  }

  public Status status(String detail) {
    return Status.UNAVAILABLE.withDescription(label() + detail);
  }

  /**
   * What {@link #status} was given, if the status has this reason. A client may have put the node's
   * name first.
   */
  public Optional<String> detailOf(Status status) {
    return Optional.ofNullable(status.getDescription())
        .filter(description -> description.contains(label()))
        .map(description -> description.substring(description.indexOf(label()) + label().length()));
  }

  private String label() {
    return "[" + reason() + "] ";
  }
}
