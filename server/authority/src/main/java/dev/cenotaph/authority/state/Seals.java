package dev.cenotaph.authority.state;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Enrolment;
import dev.cenotaph.protocol.MacKey;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.v1.Mark;
import dev.cenotaph.protocol.v1.Token;

/**
 * Tells what the authority once told a store from what a store has made up. The key is older than
 * all that it seals, so disks that were put back recognize the seals of the history that they lack.
 *
 * @param key nothing is sealed while it is empty
 */
public record Seals(ByteString key) {
  public static final Seals NONE = new Seals(ByteString.EMPTY);

  /**
   * The seals that the cluster has used from its start, which outlive its disks. If they exist,
   * whatever lacks one is made up.
   */
  public static Seals founding(NodeConfig config) {
    return config.sealKey() == null ? NONE : new Seals(ByteString.copyFromUtf8(config.sealKey()));
  }

  /** Gives this key to a state that has none. */
  public Change.Builder adoption() {
    return Change.newBuilder()
        .setControl(Control.newBuilder().setEnrol(Enrolment.newBuilder().setSealKey(key)));
  }

  public boolean exist() {
    return !key.isEmpty();
  }

  public Mark sealed(Mark mark) {
    return mark.toBuilder().setSeal(seal(fact(mark))).build();
  }

  public boolean issued(Mark mark) {
    return exist() && new MacKey(key).matches(fact(mark), mark.getSeal());
  }

  public boolean revoked(Token token) {
    return exist() && new MacKey(key).matches(fact(token), token.getRevocationSeal());
  }

  /** Whether this many stores are believed without a seal, as under a key that these disks lack. */
  public static boolean outvoted(int stores, int allStores) {
    return 2 * stores > allStores;
  }

  ByteString ofRevoking(Token token) {
    return seal(fact(token));
  }

  private ByteString seal(String fact) {
    return exist() ? new MacKey(key).tag(fact) : ByteString.EMPTY;
  }

  private static String fact(Mark mark) {
    return "mark " + mark.getNumber() + " " + mark.getId();
  }

  private static String fact(Token revoked) {
    return "revoked " + revoked.getSha256();
  }
}
