package com.example.notes;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import dev.cenotaph.agent.Agent;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.NodeProcess;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.config.Role;
import io.javalin.http.Context;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** The node's process, and its HTTP interface. Its one argument is its node.json. */
public final class NotesMain {
  private static final int MAX_NOTE_BYTES = 4096;

  private final NoteFile file;

  private NotesMain(NoteFile file) {
    this.file = file;
  }

  public static void main(String[] args) {
    NodeProcess.run(
        args,
        node -> {
          checkArgument(Identity.of(node.config()).store().shards() == 1, "Notes have one shard");
          NoteFile file = new NoteFile(Path.of(node.config().self().dataDir()));
          return Agent.start(node, () -> new NoteStore(file), new NotesMain(file)::addRoutes);
        });
  }

  private void addRoutes(Routes routes, Supplier<Agent.Access> access) {
    routes.explain(GateClosedException.class, e -> new Problem(503, e.getMessage()));
    routes.put("/v1/subjects/{subject}/rows/{key}", call -> put(call, access.get()), Role.WRITER);
    routes.get("/v1/subjects/{subject}/rows", call -> list(call, access.get()), Role.WRITER);
  }

  private void put(Context call, Agent.Access access) throws IOException {
    String generation = call.header("Cenotaph-Generation");
    Note note =
        new Note(
            Ids.subject(call.pathParam("subject")),
            generation == null ? Generations.MISSING : Long.parseUnsignedLong(generation),
            Ids.key(call.pathParam("key")),
            new String(Bodies.bytes(call, MAX_NOTE_BYTES), UTF_8));
    NoteWrite write = new NoteWrite(note, file, access.engineLoop(), new CompletableFuture<>());
    access.gate().write(write);
    Bodies.write(call, await(write.answer()));
  }

  private void list(Context call, Agent.Access access) {
    String subject = Ids.subject(call.pathParam("subject"));
    CompletableFuture<List<Note>> notes =
        access.gate().read(filter -> CompletableFuture.supplyAsync(() -> shown(subject, filter)));
    Bodies.write(call, Map.of("items", await(notes)));
  }

  private List<Note> shown(String subject, ReadFilter filter) {
    return file.of(subject).stream().filter(n -> filter.shows(subject, n.generation())).toList();
  }

  private static <T> T await(CompletableFuture<T> answer) {
    try {
      return answer.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(Throwables.getRootCause(e));
      throw e;
    }
  }
}
