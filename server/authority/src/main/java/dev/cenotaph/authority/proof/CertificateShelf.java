package dev.cenotaph.authority.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.v1.IssuedCertificate;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Erasure;
import io.javalin.http.Context;
import io.javalin.http.Header;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Keeps an erasure's first certificate, and each later one that comes to another conclusion. The
 * others differ from one of those only in later details, such as a purge. It blocks.
 */
record CertificateShelf(AuditTrail trail) {
  void keep(Certifier.Statement said, JsonNode signed) {
    String id = idOf(said);
    if (Calls.await(trail.authority().controls().read(view -> view.controls().level()))
            < Levels.OF_0_6
        || trail.notes(notes -> notes.certificates().has(id))) {
      return;
    }
    ByteString.Output packed = ByteString.newOutput();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(signed.toString().getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Note.Builder note = Note.newBuilder();
    note.getCertificateBuilder()
        .setSubject(said.subject())
        .setGeneration(said.generation())
        .setId(id)
        .setDocument(packed.toByteString());
    Calls.await(trail.audit().submit(note.build()));
  }

  void list(Context context) throws IOException {
    Calls.allowParameters(context);
    Erasure erasure = Calls.erasure(trail.authority(), context);
    trail.catchUp();
    List<JsonNode> documents = new ArrayList<>();
    for (IssuedCertificate one :
        trail.notes(
            notes -> notes.certificates().of(erasure.getSubject(), erasure.getGeneration()))) {
      try (InputStream in = new GZIPInputStream(one.getDocument().newInput())) {
        documents.add(Json.MAPPER.readTree(in));
      }
    }
    Bodies.write(context.header(Header.CACHE_CONTROL, "no-store"), new Listing<>(documents, null));
  }

  private static String idOf(Certifier.Statement said) {
    List<Object> conclusion =
        List.of(
            said.erasureId(),
            said.subject(),
            said.generation(),
            said.state(),
            said.stores().keySet(),
            said.weakerStores(),
            said.unconfirmedStores(),
            said.retained(),
            said.reopened() != null,
            said.stores().values().stream().mapToInt(store -> store.lapses().size()).sum());
    return Hashing.sha256()
        .hashString(Json.MAPPER.valueToTree(conclusion).toString(), UTF_8)
        .toString();
  }
}
