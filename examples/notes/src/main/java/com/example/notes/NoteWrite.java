package com.example.notes;

import dev.cenotaph.core.Io;
import dev.cenotaph.http.Problem;
import dev.cenotaph.participant.Writes;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refused;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;

/** One write on its way through the gate, which calls exactly one of the last three methods. */
record NoteWrite(Note note, NoteFile file, Executor engineLoop, CompletableFuture<Note> answer)
    implements Writes<Note> {
  @Override
  public List<Note> writes() {
    return List.of(note);
  }

  @Override
  public long bytes() {
    return 512 + 2L * note.text().length();
  }

  /** A sweep waits for the stage, so it ends only when the note can no longer land. */
  @Override
  public CompletionStage<?> admit(List<Note> admitted, long fencePosition) {
    return CompletableFuture.runAsync(() -> Io.run(() -> file.put(note)), engineLoop)
        .handle(
            (done, error) ->
                error == null ? answer.complete(note) : answer.completeExceptionally(error));
  }

  @Override
  public void refuse(Note write, Refused refused) {
    Reason reason = refused.getRefusal().getReason();
    answer.completeExceptionally(
        new Problem(reason == Reason.UNVERIFIED ? 503 : 409, "The write was refused")
            .with("reason", reason.name().toLowerCase(Locale.ROOT)));
  }

  @Override
  public void turnAway(List<Note> writes, String why) {
    answer.completeExceptionally(new Problem(503, why));
  }
}
