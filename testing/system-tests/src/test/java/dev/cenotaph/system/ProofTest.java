package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.path;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.store.Restore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates and audit exports from real nodes, checked as an auditor would check them. */
class ProofTest extends SharedCluster {
  private static final List<String> AUTHORITY =
      List.of("authority-0", "authority-1", "authority-2");

  @TempDir Path desk;

  @Test
  void aCertificateTellsOfRefusalsBackupsAndRestores() throws Exception {
    cluster.put("ledger-0", "ann", 1, "k").expect(200);
    cluster.awaitCount("copy-0", "ann", 1);
    cluster.send("copy-0", cluster.tokens.operator(), "POST", "/v1/backup", "").expect(200);
    cluster.processes.stop("copy-0");
    String id = cluster.erase("ann");
    assertThat(operate("certificate", "ann").expect(4)).contains("partial", "copy");
    cluster.restart("copy-0");
    cluster.awaitComplete(id);
    cluster.put("ledger-0", "ann", 1, "late").expect(409);

    cluster.node("copy-0").kill();
    Restore.newest(cluster.layout.config("copy-0"));
    cluster.restart("copy-0");

    JsonNode copy =
        soon()
            .until(
                () -> cluster.look("/v1/erasures/" + id + "/certificate").json().at("/stores/copy"),
                store ->
                    store.has("backups")
                        && !store.get("backups").isEmpty()
                        && !store.get("restores_survived").isEmpty());
    assertThat(copy.at("/backups/0/predates_erasure").asBoolean()).isTrue();
    assertThat(copy.at("/backups/0/expires_at").asText())
        .isGreaterThan(copy.at("/backups/0/taken_at").asText());
    assertThat(copy.at("/restores_survived/0/incarnation").asLong())
        .isGreaterThan(copy.at("/verified/incarnation").asLong());
    operate("certificate", "ann", "-o", "certificate.json").expect(0);
    operate("public-key", "-o", "key.pem").expect(0);
    assertThat(verify("certificate.json", "key.pem").expect(0))
        .contains("2 of 2 stores", "Writes refused: 1 (ledger 1)", "predates the erasure");
    edit("certificate.json", "\"ann\"", "\"bob\"");
    assertThat(verify("certificate.json", "key.pem").expect(1)).contains("REJECTED");
  }

  @Test
  void keysAndTheChainOutliveRotationCrashesAndAnEmptyDisk() throws Exception {
    String id = cluster.erase("bob");
    cluster.awaitComplete(id);
    cluster.look(path("carol") + "/export").expect(200);
    operate("certificate", "--erasure", id, "-o", "old.json").expect(0);
    operate("public-key", "-o", "old.pem").expect(0);
    operate("checkpoint", "-o", "checkpoint.json").expect(0);
    operate("rotate-key").expect(0);
    String newKey = cluster.look("/v1/public-key").body();
    Files.writeString(desk.resolve("new.pem"), newKey);

    cluster.processes.killAll();
    cluster.wipe("authority-1");
    cluster.processes.up();
    cluster.put("ledger-0", "bob", 1, "late").expect(409);
    cluster.operate("POST", path("bob") + "/reopen", Map.of()).expect(200);

    JsonNode old = Json.MAPPER.readTree(desk.resolve("old.json").toFile());
    for (String node : AUTHORITY) {
      assertThat(fetch(node, "/v1/public-key")).isEqualTo(newKey);
      JsonNode fresh = Json.MAPPER.readTree(fetch(node, "/v1/erasures/" + id + "/certificate"));
      assertThat(fresh.get("acknowledged_at")).isEqualTo(old.get("acknowledged_at"));
      Files.writeString(desk.resolve("audit.jsonl"), fetch(node, "/v1/audit/export"));
      verify("audit.jsonl", "new.pem", "--extends", "checkpoint.json").expect(0);
    }
    verify("old.json", "old.pem").expect(0);
    verify("old.json", "new.pem").expect(0);
    operate("public-key", "--for", desk.resolve("checkpoint.json").toString(), "-o", "one.pem")
        .expect(0);
    assertThat(verify("checkpoint.json", "one.pem").expect(0)).startsWith("Valid checkpoint");
    assertThat(verify("old.json", "one.pem").expect(8)).contains("UNCONFIRMED", "no record");
    assertThat(verify("old.json", "one.pem", "--json").expect(8))
        .contains("\"valid\":false,\"unconfirmed\":true");
    assertThat(desk.resolve("audit.jsonl"))
        .content()
        .contains("subject_exported", "subject_reopened", "key_rotated", "store_registered");
    assertThat(operate("audit", "--type", "audit_exported").expect(0)).contains("by=auditor");
    edit("audit.jsonl", "\"carol\"", "\"karol\"");
    assertThat(verify("audit.jsonl", "new.pem").expect(1)).contains("was changed");
  }

  @Test
  void theManualsCommandsCheckASignatureWithStandardTools() throws Exception {
    String probe = "command -v jq && openssl pkeyutl -help 2>&1 | grep -q rawin";
    assumeTrue(
        Run.of(desk, List.of("bash", "-c", probe)).exitCode() == 0, "jq and OpenSSL 3 are needed");
    Matcher block =
        Pattern.compile("```sh\n(jq .*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../../docs/proof.md")));
    assertThat(block.find()).isTrue();
    List<String> commands = List.of("bash", "-e", "-c", block.group(1));
    String subject = "\"<a\\b>/'%?";
    cluster.awaitComplete(cluster.erase(subject));
    operate("rotate-key").expect(0);
    operate("certificate", subject, "-o", "certificate.json").expect(0);
    operate("public-key", "-o", "public-key.pem").expect(0);

    assertThat(Run.of(desk, commands).expect(0)).contains("Signature Verified Successfully");

    edit("certificate.json", "\"generation\" : 2", "\"generation\" : 4");
    Run.of(desk, commands).expect(1);
  }

  private String fetch(String node, String path) {
    return soon()
        .until(
            () -> cluster.send(node, cluster.tokens.auditor(), "GET", path, ""),
            answer -> answer.status() != 503)
        .expect(200)
        .body();
  }

  private void edit(String file, String original, String forged) throws IOException {
    String text = Files.readString(desk.resolve(file));
    assertThat(text).contains(original);
    Files.writeString(desk.resolve(file), text.replace(original, forged));
  }

  private Run operate(String... arguments) throws Exception {
    return Run.cenotaph(desk, List.of(arguments), "--dir", cluster.layout.dir().toString());
  }

  private Run verify(String file, String key, String... more) throws Exception {
    return Run.cenotaph(desk, List.of("verify", file, "--key", key), more);
  }
}
