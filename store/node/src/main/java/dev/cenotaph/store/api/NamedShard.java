package dev.cenotaph.store.api;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.store.MisdirectedException;
import dev.cenotaph.store.Store;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The shard that a call names, and the modulus that its caller takes it to have.
 *
 * @param modulus 0 if the call names none
 */
record NamedShard(@Nullable Long number, long modulus) {
  static final NamedShard NONE = new NamedShard(null, 0);

  void requireModulus(Store copy) {
    int own = copy.portion().modulus();
    if (modulus != 0 && modulus != own) {
      throw MisdirectedException.notPrimary(
          String.format(
              Locale.ROOT,
              "Shard %d has the modulus %d, not %d. Read the shard table again",
              copy.shard(),
              own,
              modulus),
          null);
    }
  }

  /** A caller that has not heard of a split would take half a shard's rows for all of them. */
  void requireWhole(Store copy) {
    checkArgument(
        modulus != 0 || !copy.portion().hasSplit(),
        "The store has been split, so this call must name the shard's modulus, as the shard table gives it");
    requireModulus(copy);
  }
}
