package dev.cenotaph.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.KnownBug;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OpenBugsTest {
  @Test
  void aTableThatCountOnlyJoinsIsNotAccountedFor() throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop =
            new Shop(Server.POSTGRESQL, gate.port()) {
              @Override
              public long count(Connection tx, String subject) throws SQLException {
                String joined = "SELECT 1 FROM orders JOIN addresses USING (id) WHERE customer = ?";
                return super.count(tx, subject)
                    + Database.query(tx, row -> 1, joined, subject).size();
              }
            }) {
      shop.execute("CREATE TABLE addresses AS SELECT '1' AS id, '2 Elm Road' AS street");
      shop.execute("INSERT INTO orders VALUES ('1', 'ann')");
      assertThat(shop.erase(100, "ann")).isTrue();
      var counted = shop.call("count", Map.of("subjects", List.of("ann")));

      KnownBug.expectedToFail(
          "joined-1", () -> assertThat(counted.path("unlisted")).hasToString("[\"addresses\"]"));
    }
  }

  @Test
  void restoredRowsThatReplaceAsManyNewOnesAreNotShown() throws Exception {
    try (OpenGate gate = new OpenGate();
        Shop shop = new Shop(Server.POSTGRESQL, gate.port())) {
      gate.generation = 3;
      shop.write("ann", 3);
      shop.execute("DELETE FROM notes");
      shop.execute("INSERT INTO notes VALUES ('erased', 'ann')");

      KnownBug.expectedToFail(
          "outnumbered-1",
          () ->
              assertThatThrownBy(() -> shop.shown("ann")).isInstanceOf(UnavailableException.class));
    }
  }
}
