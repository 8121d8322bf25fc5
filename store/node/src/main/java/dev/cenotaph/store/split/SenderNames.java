package dev.cenotaph.store.split;

import com.google.common.hash.Hashing;
import dev.cenotaph.protocol.v1.Sender;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ids under which a shard that has been split files a sender's writes.
 *
 * <p>A client goes on with one sender in both halves, and each half counts its writes by itself. A
 * child's table of stored writes may be taken from its parent long after the cut. So each half
 * files its writes under a name of its own, and the name from before the split only says what was
 * stored by then. One thread calls at a time.
 */
public final class SenderNames {
  // A batch's writes share a sender, so only the first works its names out.
  private @Nullable Sender latest;
  private int latestModulus;
  private List<Sender> names = List.of();

  /** The name for new writes, and then those from before each split. */
  @SuppressWarnings("ReferenceEquality")
  public List<Sender> of(Sender sender, Portion portion) {
    if (sender != latest || portion.modulus() != latestModulus) {
      latest = sender;
      latestModulus = portion.modulus();
      names = new ArrayList<>();
      for (int modulus = latestModulus; modulus > portion.laidOut(); modulus /= 2) {
        names.add(in(sender, portion.shard() % modulus, modulus));
      }
      names.add(sender);
    }
    return names;
  }

  /** The lowest byte stays, since a table remembers its forgotten senders by that. */
  private static Sender in(Sender sender, int shard, int modulus) {
    long mask = Hashing.sipHash24().newHasher().putInt(shard).putInt(modulus).hash().asLong();
    long id = sender.getId() ^ (mask << Byte.SIZE);
    return sender.toBuilder().setId(id == 0 ? ~mask << Byte.SIZE : id).build();
  }
}
