package dev.cenotaph.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.gate.HubGate;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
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

  @Test
  void aRefusalThatReachedNoHubAndNoDatabaseIsHandedInAfterARestart() throws Exception {
    try (OpenGate gate = new OpenGate();
        OpenGate later = new OpenGate();
        Shop shop = new Shop(Server.POSTGRESQL, gate.port())) {
      shop.turnLocal();
      shop.erase(0, "ann", "bob");
      shop.service.close();
      gate.down = true;
      assertThatThrownBy(() -> shop.write("bob", 1)).isInstanceOf(RefusedException.class);
      shop.execute("ALTER TABLE cenotaph_unanswered RENAME TO away");
      assertThatThrownBy(() -> shop.write("ann", 1)).hasMessageContaining("put on record");
      shop.execute("ALTER TABLE away RENAME TO cenotaph_unanswered");

      Duration patience = Duration.ofMinutes(1);
      List<URI> hub = List.of(URI.create("http://127.0.0.1:" + later.port()));
      Hubs hubs = new Hubs(new HubGate("shop", hub, "any", null, patience), patience);
      new Refusals(shop.database(), hubs).handIn();

      assertThat(later.recorded).contains("bob");
      KnownBug.expectedToFail("L25", () -> assertThat(later.recorded).contains("ann"));
    }
  }
}
