package dev.cenotaph.authority.stores;

import com.google.common.collect.ImmutableSortedMap;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.KnownDisks;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.KnownDisk;
import dev.cenotaph.protocol.v1.RecheckOrder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Each store's {@link Directives}, which barrier replies carry to its nodes. */
public final class DirectiveLedger {
  /** Beyond this the oldest is dropped, so that a dead store blocks no recheck of the others. */
  private static final int MAX_RECHECKS = 256;

  private ImmutableSortedMap<String, Directives> byStore;

  public DirectiveLedger(Map<String, Directives> saved) {
    byStore = ImmutableSortedMap.copyOf(saved);
  }

  /** Immutable. */
  public Map<String, Directives> byStore() {
    return byStore;
  }

  /** Edits a store's directives, and gives them a new version if that changed them. */
  public void change(String store, Consumer<Directives.Builder> edit) {
    Directives old = byStore.getOrDefault(store, Directives.getDefaultInstance());
    Directives.Builder next = old.toBuilder();
    edit.accept(next);
    if (!next.build().equals(old)) {
      put(store, next.setVersion(old.getVersion() + 1));
    }
  }

  /**
   * After a recovery, raises the version of a store's directives above any that its nodes may hold.
   * An order to delete newer rows ends, since it may have been carried out, and the subject
   * reopened since.
   */
  public void leap(String store, long version) {
    put(
        store,
        byStore.getOrDefault(store, Directives.getDefaultInstance()).toBuilder()
            .clearDeleteNewerRows()
            .setVersion(version));
  }

  public List<KnownDisk> disks(String store) {
    return byStore.getOrDefault(store, Directives.getDefaultInstance()).getDisksList();
  }

  public void addDisk(KnownDisk disk, int level) {
    Directives.Builder one = Directives.newBuilder().addDisks(disk);
    change(Registry.storeOf(disk.getNode()), directives -> KnownDisks.add(directives, one, level));
  }

  /** Replaces any earlier order for the same erasure, whose caller the new answer serves too. */
  public void addRecheck(String store, RecheckOrder order) {
    change(
        store,
        directives -> {
          drop(directives, old -> old.getPosition() == order.getPosition());
          if (directives.addRechecks(order).getRechecksCount() > MAX_RECHECKS) {
            directives.removeRechecks(0);
          }
        });
  }

  public void recheckAnswered(String store, long number) {
    change(store, directives -> drop(directives, order -> order.getNumber() == number));
  }

  /**
   * Drops the orders to delete newer rows that are done. One that stayed would also take the rows
   * of a later reopening that the authority forgets.
   */
  public void endDeletions(String store, LongPredicate done) {
    Directives now = byStore.get(store);
    if (now != null && now.hasDeleteNewerRows()) {
      Positions left =
          Positions.of(
              Positions.from(now.getDeleteNewerRows()).stream().filter(done.negate()).toArray());
      change(
          store,
          directives -> {
            if (left.isEmpty()) {
              directives.clearDeleteNewerRows();
            } else {
              directives.setDeleteNewerRows(left.toMessage());
            }
          });
    }
  }

  private void put(String store, Directives.Builder directives) {
    Map<String, Directives> changed = new TreeMap<>(byStore);
    changed.put(store, directives.build());
    byStore = ImmutableSortedMap.copyOf(changed);
  }

  private static void drop(Directives.Builder directives, Predicate<RecheckOrder> unwanted) {
    List<RecheckOrder> kept =
        directives.getRechecksList().stream().filter(unwanted.negate()).toList();
    directives.clearRechecks().addAllRechecks(kept);
  }
}
