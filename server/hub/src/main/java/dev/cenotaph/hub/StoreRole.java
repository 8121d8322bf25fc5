package dev.cenotaph.hub;

import dev.cenotaph.hub.connector.BackgroundStore;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.hub.connector.UnfencedStore;
import dev.cenotaph.protocol.StoreLevel;

/** The interface through which a hub sweeps a store. Only here is that told from its class. */
enum StoreRole {
  BACKGROUND {
    @Override
    void reach(StoreFiles.Opened opened) throws StoreFailure {
      BackgroundStore store = opened.as(BackgroundStore.class);
      Connectors.within(
          store,
          () -> {
            store.check();
            return store;
          });
    }
  },
  UNFENCED {
    @Override
    void reach(StoreFiles.Opened opened) throws StoreFailure {
      opened.as(UnfencedStore.class).needs();
    }
  },
  OBJECTS {
    @Override
    void reach(StoreFiles.Opened opened) throws StoreFailure {
      opened.as(ObjectStore.class).check();
    }
  },
  GUARDED {
    @Override
    void reach(StoreFiles.Opened opened) throws StoreFailure {
      opened.as(GuardedStore.class).state();
    }
  };

  static StoreRole of(ReadableStore store, StoreLevel level) {
    if (store instanceof BackgroundStore) {
      return BACKGROUND;
    }
    return level == StoreLevel.FENCED && store instanceof ObjectStore
        ? OBJECTS
        : byDefaultAt(level);
  }

  /** For a store that cannot be opened. */
  static StoreRole byDefaultAt(StoreLevel level) {
    return level == StoreLevel.FENCED ? GUARDED : UNFENCED;
  }

  /** Throws unless the store answers in this role. */
  abstract void reach(StoreFiles.Opened opened) throws StoreFailure;
}
