package dev.cenotaph.bench.hubs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The bench's checks rest on what its services say. */
class ServiceTest {
  private final People people = new People(110_000_000);
  private final List<String> violations = new ArrayList<>();
  private final Service service = new Service(7, people, violations::add);

  @Test
  void anIdGivesItsNumberBack() {
    assertThat(List.of(0, 1, 109_999_999)).allMatch(n -> People.numberOf(People.id(n)) == n);
  }

  @Test
  void aPersonIsErasedOnlyWithAGuardAndNoRow() {
    people.take(100);
    int owner = IntStream.range(0, 100).filter(n -> People.rows(n, 7) > 0).findAny().orElseThrow();
    assertThat(IntStream.range(0, 100)).noneMatch(service::hasErased);

    erase(owner, People.ROWS_EACH - 1);
    assertThat(service.hasErased(owner)).isFalse();
    erase(owner, People.ROWS_EACH);

    assertThat(service.hasErased(owner)).isTrue();
    assertThat(violations).isEmpty();
  }

  @Test
  void erasingALivePersonIsAViolation() {
    erase(people.take(1) + 1, 1);

    assertThat(violations).hasSize(1);
  }

  private void erase(int person, int limit) {
    List<Service.Target> targets = List.of(new Service.Target(People.id(person), 2));
    assertThat(service.erase(new Service.Erase("", "", "", limit, targets))).isNotNull();
  }
}
