package dev.cenotaph.engines.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rocksdb.TableFileCreationReason.COMPACTION;
import static org.rocksdb.TableFileCreationReason.FLUSH;

import org.junit.jupiter.api.Test;
import org.rocksdb.Status;

class FailedWritesTest {
  @Test
  void onlyACompactionMayRunOutOfRoom() {
    Status full = new Status(Status.Code.IOError, Status.SubCode.NoSpace, "");
    Status broken = new Status(Status.Code.IOError, Status.SubCode.None, "");

    assertThat(FailedWrites.isFatal(COMPACTION, full)).isFalse();
    assertThat(FailedWrites.isFatal(COMPACTION, broken)).isTrue();
    assertThat(FailedWrites.isFatal(FLUSH, full)).isTrue();
  }
}
