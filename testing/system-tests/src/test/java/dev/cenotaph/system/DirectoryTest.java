package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.system.MemoryService.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Erasures by address, and the vendors that the directory tells whom to erase. */
class DirectoryTest extends WeakerServicesFixture {
  private String eraseBy(Path files, String input, int exitCode, String... more)
      throws IOException {
    List<String> command =
        Run.cenotaphCommand(
            List.of("erase", "--by", "email", "--dir", cluster.layout.dir().toString()), more);
    return Run.of(
            new ProcessBuilder(command)
                .redirectInput(Files.writeString(files.resolve("input"), input).toFile()))
        .expect(exitCode);
  }

  /** A directory in which the subjects belong to one person with this address. */
  private MemoryService addDirectory(String name, String address, String... subjects)
      throws IOException {
    MemoryService people = stage.service(name);
    Stream.of(subjects).forEach(subject -> people.plant(subject, 1));
    Supplier<List<String>> left =
        () -> Stream.of(subjects).filter(subject -> !people.rows(subject).isEmpty()).toList();
    stage.offer(
        name,
        (path, body) ->
            switch (path) {
              case "/resolve" ->
                  Reply.of(
                      Map.of(
                          "subjects",
                          body.get("value").asText().equals(address) ? left.get() : List.of()));
              case "/identifiers" ->
                  Reply.of(
                      Map.of(
                          "identifiers",
                          left.get().contains(body.get("subject").asText())
                              ? Map.of("email", address, "phone", "555-0100")
                              : Map.of()));
              case "/count" ->
                  results(
                      body.get("subjects"),
                      asked -> {
                        String subject = asked.asText();
                        List<String> linked =
                            left.get().stream()
                                .filter(
                                    other ->
                                        !other.equals(subject)
                                            && List.of(subjects).contains(subject))
                                .toList();
                        return Map.of(
                            "generation",
                            people.guard(subject),
                            "rows",
                            people.rows(subject).size(),
                            "stored_as",
                            linked);
                      });
              default -> people.answer(path, body);
            },
        "--directory");
    return people;
  }

  @Test
  void aRequestByAddressErasesThePersonAndTheAddressEntersNoFile(@TempDir Path files)
      throws IOException {
    String address = "zelda.quux@example.com";
    cluster.put("ledger-0", "cus-7", 1, "k").expect(200);
    assertThat(stage.command(4, "erase", address, "--yes")).contains("erase --by email");
    cluster.operate("POST", "/v1/erasures", Map.of("subject", address)).expect(409);
    cluster
        .operate("POST", "/v1/erasures/batch", Map.of("subjects", List.of("cus-7", address)))
        .expect(409);
    assertThat(stage.command(4, "hold", "place", address, "--reason", "Case 1"))
        .contains("--literal-ids");
    cluster.operate("POST", TestCluster.path(address) + "/reopen", Map.of()).expect(409);
    cluster.look(TestCluster.path(address) + "/export").expect(409);
    cluster.operate("POST", TestCluster.path(address) + "/recheck", Map.of()).expect(409);
    cluster.operate("POST", "/v1/resolve", Map.of("kind", "email", "value", address)).expect(409);

    assertThat(
            stage.add(4, "mailer", stage.url("mailer"), "--level", "attested", "--needs", "email"))
        .contains("Add the directory first");
    MemoryService people = addDirectory("people", address, "cus-7", "device-7");
    Set<String> given = ConcurrentHashMap.newKeySet();
    AtomicBoolean finished = new AtomicBoolean();
    stage.offer(
        "mailer",
        attested(
            target -> {
              given.add(target.get("identifiers").toString());
              return finished.get()
                  ? Map.of("status", "done", "reference", "Removed " + address)
                  : Map.of("status", "waiting", "retry_after_s", 1);
            },
            "email"),
        "--level",
        "attested",
        "--needs",
        "email");
    new ApiFile(cluster)
        .checkPost(cluster, "/v1/resolve", Map.of("kind", "email", "value", address));
    assertThat(eraseBy(files, "zelda.quux@example.org", 4, "--yes")).contains("knows no subject");
    assertThat(eraseBy(files, address + "\nbo@example.com\n", 2, "--yes"))
        .contains("one email at a time");
    assertThat(eraseBy(files, address + "\ny\n", 0))
        .contains("cus-7", "device-7")
        .doesNotContain(address);

    String id = cluster.erase("cus-7");
    String device = cluster.erase("device-7");
    await(id, "/stores/mailer/waiting", "true");
    assertThat(people.rows("cus-7")).as("the mailer still needs the address").hasSize(1);
    finished.set(true);
    JsonNode erasure = await(id, "/state", "settled");
    assertThat(await(device, "/state", "settled").get("ticket").asText())
        .startsWith("request-")
        .isEqualTo(erasure.get("ticket").asText());
    assertThat(certificate(id).at("/stores/mailer/attested/reference").asText())
        .isEqualTo("Removed *");
    assertThat(given).containsExactly("{\"email\":\"" + address + "\"}");
    assertThat(people.rows("cus-7")).isEmpty();
    assertThat(cluster.count("ledger-0", "cus-7")).isZero();

    assertThat(cluster.look("/v1/audit/export").expect(200).body())
        .contains("device-7")
        .doesNotContain("zelda");
    assertThat(filesWith("device-7")).isNotEmpty();
    assertThat(filesWith("zelda.quux")).isEmpty();
  }

  @Test
  void aVendorIsNotPassedOverForAnAddressThatWasSweptWhileNoStoreWasTheDirectory()
      throws IOException {
    addDirectory("former", "gap@example.com");
    addVendor("post", new AtomicBoolean());
    stage.join("successor").plant("gap", 1);
    stage.command(0, "store", "retire", "former", "--reason", "Replaced", "--yes");
    String id = cluster.erase("gap");
    soon().until(() -> cluster.erasure(id).get("pending_stores").toString().equals("[\"post\"]"));

    addDirectory("successor", "gap@example.com");

    stage.awaitError(id, "post", "has lost identifiers");
    stage.command(0, "attest", id, "--store", "post", "--reference", "By letter");
    await(id, "/state", "settled");
  }

  @Test
  void aVendorIsNotGivenAnAddressThatAHeldSubjectShares() throws IOException {
    var asked = new AtomicBoolean();
    addDirectory("family", "home@example.com", "witness", "tablet");
    addVendor("letters", asked);
    stage.command(0, "hold", "place", "witness", "--reason", "Case 27");

    stage.awaitError(cluster.erase("tablet"), "letters", "legal hold");
    assertThat(asked).isFalse();
  }

  @Test
  void aHoldThatIsTooLateForAVendorSaysSo() throws IOException {
    addDirectory("household", "flat@example.com", "leaver", "stayer");
    ServiceServer.Routes atWork =
        attested(target -> Map.of("status", "waiting", "retry_after_s", 600));
    stage.offer("parcels", atWork, "--level", "attested", "--needs", "email");
    await(cluster.erase("leaver"), "/stores/parcels/waiting", "true");

    assertThat(stage.command(0, "hold", "place", "stayer", "--reason", "Case 28"))
        .contains("parcels was asked to erase another subject with the same identifier");
  }

  @Test
  void aDirectoryThatWasOutOfReachIsDoubtedUntilItIsAddedAgain() throws IOException {
    MemoryService people = addDirectory("away", "away@example.com");
    addVendor("leaflets", new AtomicBoolean());
    await(cluster.erase("before-the-outage"), "/state", "settled");
    people.tampering = (path, honest) -> new Reply(503, "");
    soon().until(() -> cluster.look("/v1/alerts").body().contains("failed_call"));
    people.tampering = (path, honest) -> honest.get();
    soon().until(() -> !cluster.look("/v1/alerts").body().contains("failed_call"));

    String id = cluster.erase("after-the-outage");
    stage.awaitError(id, "leaflets", "been out of reach");

    stage.add(0, "away", stage.url("away"), "--directory");
    await(id, "/state", "settled");
  }

  @Test
  void aSubjectThatTheDirectoryLacksAfterAFailureIsNotPassedOver() throws IOException {
    MemoryService down = addDirectory("shaky", "lost@example.com");
    addVendor("courier", new AtomicBoolean());
    stage.offer(
        "shaky",
        (path, body) -> path.equals("/identifiers") ? new Reply(500, "") : down.answer(path, body),
        "--directory");
    String id = cluster.erase("unbacked");
    stage.awaitError(id, "courier", "gave no identifiers");

    addDirectory("shaky", "lost@example.com");

    stage.awaitError(id, "courier", "has lost identifiers");
    await(cluster.erase("never-known"), "/state", "settled");
  }

  @Test
  void aRestoredDirectoryIsDoubtedUntilItIsAddedAgain() throws IOException {
    MemoryService people = addDirectory("rewound", "kept@example.com");
    addVendor("flyers", new AtomicBoolean());
    MemoryService.Backup backup = people.backup();
    String earlier = cluster.erase("before-the-restore");
    await(earlier, "/state", "settled");
    people.restore(backup);
    soon().until(() -> people.guard("before-the-restore") == 2);
    await(earlier, "/state", "settled");

    String id = cluster.erase("after-the-restore");
    stage.awaitError(id, "flyers", "store add --directory. Or have");

    stage.add(0, "rewound", stage.url("rewound"), "--directory");
    await(id, "/state", "settled");
  }

  private void addVendor(String name, AtomicBoolean asked) throws IOException {
    ServiceServer.Routes routes =
        attested(
            target -> {
              asked.set(true);
              return Map.of("status", "done", "reference", "R");
            });
    stage.offer(name, routes, "--level", "attested", "--needs", "email");
  }

  private String filesWith(String text) throws IOException {
    return Run.of(cluster.layout.dir(), List.of("grep", "-rlsF", text, ".")).output();
  }

  @Test
  void aLinkedSubjectKeepsAnErasurePartialUntilItIsErasedToo(@TempDir Path files)
      throws IOException {
    addDirectory("accounts", "bo@example.com", "cus-8", "device-8");
    String id = cluster.erase("cus-8");
    assertThat(await(id, "/stores/accounts/stored_as/0", "device-8").get("state").asText())
        .isEqualTo("partial");

    try (Browser browser = signedIn(files, "erasures")) {
      browser.press("New erasure");
      browser.fill("E-mail address", "bo@example.com" + Keys.ENTER);
      browser.awaitText("device-8");
      browser.screenshot("by-address");
      browser.press("Erase 1 subject…");
      browser.press("Erase");
      cluster.awaitComplete(id);
    }
  }

  @Test
  void anAddressThatReallyIsAnIdCanBeErased() throws IOException {
    cluster.put("ledger-0", "keyed@example.com", 1, "k").expect(200);
    stage.command(0, "erase", "keyed@example.com", "--yes", "--wait");
    cluster.awaitComplete(cluster.erase("keyed@example.com"));

    stage.command(0, "hold", "place", "held@example.com", "--reason", "Case 2", "--literal-ids");
    stage.command(0, "erase", "rowless@example.com", "--literal-ids", "--yes");
    cluster
        .operate("POST", "/v1/erasures", Map.of("subject", "too@example.com", "literal_ids", true))
        .expect(202);
  }
}
