package dev.cenotaph.engines.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDB;

class RocksMemoryTest {
  @Test
  void twoHundredDatabasesShareEightCachesThatLastAsLongAsTheirUsers() {
    RocksDB.loadLibrary();
    List<RocksMemory> all = Stream.generate(RocksMemory::new).limit(200).toList();
    assertThat(all.stream().map(each -> each.cache).distinct()).hasSize(8);

    all.subList(1, all.size()).forEach(RocksMemory::close);

    assertThat(all.get(0).cache.isOwningHandle()).isTrue();
    all.get(0).close();
    assertThat(all).anyMatch(each -> !each.cache.isOwningHandle());
  }
}
