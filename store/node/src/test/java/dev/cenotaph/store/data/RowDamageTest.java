package dev.cenotaph.store.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.cenotaph.engines.RowEngine;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowDamageTest {
  private final RowDamage damage = new RowDamage();

  @Test
  void aFullDiskIsNoDamage() {
    assertThatThrownBy(() -> damage.read(failingWith("No space left on device")))
        .hasMessageContaining("No space");
    assertThat(damage.found()).isNull();
  }

  @Test
  void onlyAFailureThatRepeatsIs() throws IOException {
    assertThat(damage.read(failingWith("pack 1 is gone", "pack 2 is gone"))).isNull();
    assertThat(damage.read(failingWith("bad checksum", "bad checksum"))).isEqualTo("bad checksum");
  }

  private static RowEngine failingWith(String... messages) {
    Iterator<String> next = List.of(messages).iterator();
    return Reflection.newProxy(
        RowEngine.class,
        (proxy, method, arguments) -> {
          if (next.hasNext()) {
            throw new IOException(next.next());
          }
          return null;
        });
  }
}
