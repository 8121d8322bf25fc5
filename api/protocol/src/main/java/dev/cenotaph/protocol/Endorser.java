package dev.cenotaph.protocol;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.v1.Endorsement;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.Rider;
import java.util.HexFormat;

/**
 * One authority process's proof, to a node behind a relay, of what it had applied after that node
 * asked. Each node has a key of its own, which it gets in the process's direct answers.
 */
public final class Endorser {
  public static final int MAX_RIDERS = 1024;

  private final MacKey keys = new MacKey(MacKey.newSecret());

  public ByteString keyOf(String node) {
    return keys.tag(node);
  }

  public Endorsement endorse(Rider rider, LogHead head, long roster) {
    return Endorsement.newBuilder()
        .setTicket(rider.getTicket())
        .setHead(head)
        .setRoster(roster)
        .setTag(new MacKey(keyOf(rider.getNode())).tag(fact(rider.getNonce(), head, roster)))
        .build();
  }

  public static boolean made(Endorsement shown, ByteString nonce, MacKey key) {
    return key.matches(fact(nonce, shown.getHead(), shown.getRoster()), shown.getTag());
  }

  private static String fact(ByteString nonce, LogHead head, long roster) {
    HexFormat hex = HexFormat.of();
    return hex.formatHex(nonce.toByteArray())
        + " "
        + hex.formatHex(head.toByteArray())
        + " "
        + roster;
  }
}
