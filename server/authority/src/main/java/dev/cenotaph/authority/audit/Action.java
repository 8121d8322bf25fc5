package dev.cenotaph.authority.audit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.authority.audit.v1.StoredAction;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.protocol.Ids;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Something that an operator or the system did, for {@link AuditLog#record(Action)}. It must hold
 * no payload, row key or secret, because the audit log keeps it for good.
 */
public record Action(StoredAction message) {
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,63}");
  private static final Set<String> RESERVED =
      Set.of("type", "subject", "at", "by", "store", "log", "position", "signature");

  /** An action taken now. The type is in snake case, and {@code by} is the token's name. */
  public static Action of(String type, String by) {
    checkName(type);
    return new Action(
        StoredAction.newBuilder()
            .setId(UUID.randomUUID().toString())
            .setType(type)
            .setBy(by)
            .setAtMs(System.currentTimeMillis())
            .build());
  }

  /**
   * The action for a control's event. Its time is part of its key, because a recovery may reuse an
   * event's number.
   */
  public static Action of(Event event) {
    StoredAction.Builder action =
        of(event.getType(), event.getBy())
            .at(event.getAtMs())
            .once(event.getNumber() + "-" + event.getAtMs())
            .message
            .toBuilder();
    return new Action(
        action
            .setSubject(event.getSubject())
            .setStore(event.getStore())
            .putAllDetails(event.getDetailsMap())
            .build());
  }

  public Action subject(String subject) {
    return new Action(message.toBuilder().setSubject(Ids.subject(subject)).build());
  }

  public Action store(String store) {
    return new Action(message.toBuilder().setStore(store).build());
  }

  /** Adds a member, which is shown as text. */
  public Action with(String name, Object value) {
    checkName(name);
    checkArgument(!RESERVED.contains(name), "An action's detail cannot be named %s", name);
    return new Action(message.toBuilder().putDetails(name, value.toString()).build());
  }

  public Action at(long epochMs) {
    return new Action(message.toBuilder().setAtMs(epochMs).build());
  }

  /** Of all actions of this type with this key, from any node, only the first is stored. */
  public Action once(String key) {
    return new Action(message.toBuilder().setId(message.getType() + "/" + key).build());
  }

  /** The audit group's command that stores this action. */
  public ByteString command() {
    return AuditCommands.encode(Note.newBuilder().setAction(message).build());
  }

  private static void checkName(String name) {
    checkArgument(NAME.matcher(name).matches(), "%s is not a snake-case name", name);
  }
}
