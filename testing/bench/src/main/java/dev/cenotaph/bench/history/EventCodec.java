package dev.cenotaph.bench.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.bench.history.Event.Audited;
import dev.cenotaph.bench.history.Event.Certified;
import dev.cenotaph.bench.history.Event.Complete;
import dev.cenotaph.bench.history.Event.Confirmed;
import dev.cenotaph.bench.history.Event.Count;
import dev.cenotaph.bench.history.Event.Erase;
import dev.cenotaph.bench.history.Event.ErasedBefore;
import dev.cenotaph.bench.history.Event.Fetched;
import dev.cenotaph.bench.history.Event.Intents;
import dev.cenotaph.bench.history.Event.JobAcked;
import dev.cenotaph.bench.history.Event.JobDone;
import dev.cenotaph.bench.history.Event.JobTaken;
import dev.cenotaph.bench.history.Event.Listed;
import dev.cenotaph.bench.history.Event.Outcome;
import dev.cenotaph.bench.history.Event.Refusal;
import dev.cenotaph.bench.history.Event.Refused;
import dev.cenotaph.bench.history.Event.Resent;
import dev.cenotaph.bench.history.Event.Row;
import dev.cenotaph.bench.history.Event.Sealed;
import dev.cenotaph.bench.history.Event.Served;
import dev.cenotaph.bench.history.Event.Standing;
import dev.cenotaph.bench.history.Event.Via;
import dev.cenotaph.bench.history.Event.Write;
import dev.cenotaph.protocol.v1.Reason;
import java.io.IOException;
import java.util.List;

/**
 * An event on disk: a letter, the subject, then its fields, all as varints. Format 1 has W and N
 * where format 2 has w and n, which have a field more. Format 3 adds Q.
 */
final class EventCodec {
  /** No event takes more. */
  static final int MOST_BYTES = 128;

  private static final List<Outcome> OUTCOMES = List.of(Outcome.values());
  private static final List<Via> VIAS = List.of(Via.values());

  private EventCodec() {}

  static void write(Event event, CodedOutputStream out) throws IOException {
    if (event instanceof Write e) {
      put(out, 'w', e.subject(), e.store(), e.generation(), e.id(), e.id() - e.key());
      put(out, e.sentUs(), e.doneUs() - e.sentUs(), OUTCOMES.indexOf(e.outcome()), e.stream() + 1L);
    } else if (event instanceof Row e) {
      put(out, 'R', e.subject(), e.store(), e.generation(), e.key());
      out.writeFixed32NoTag(e.digest());
    } else if (event instanceof JobDone e) {
      put(out, 'J', e.subject(), e.store(), e.generation(), e.key());
      out.writeFixed32NoTag(e.digest());
    } else if (event instanceof JobTaken e) {
      put(out, 'H', e.subject(), e.store(), e.key(), e.jobId(), e.sentUs());
    } else if (event instanceof JobAcked e) {
      put(out, 'D', e.subject(), e.store(), e.key(), e.jobId(), e.doneUs());
    } else if (event instanceof Fetched e) {
      put(out, 'G', e.subject(), e.node(), e.key(), e.generation());
      out.writeFixed32NoTag(e.digest());
      put(out, e.sentUs(), e.doneUs());
    } else if (event instanceof Served e) {
      put(out, 'S', e.subject(), e.store(), VIAS.indexOf(e.via()), e.generation());
      put(out, e.sentUs(), e.doneUs());
    } else if (event instanceof Refused e) {
      put(out, 'F', e.subject());
      put(out, e.refusal());
      put(out, e.doneUs());
    } else if (event instanceof Resent e) {
      put(out, 'Q', e.subject(), e.store(), e.generation());
    } else if (event instanceof Audited e) {
      put(out, 'A', e.subject());
      put(out, e.refusal());
    } else if (event instanceof Erase e) {
      put(out, 'E', e.subject(), e.generation(), e.erasureId(), e.sentUs(), e.ackedUs());
    } else if (event instanceof ErasedBefore e) {
      put(out, 'B', e.subject());
    } else if (event instanceof Complete e) {
      put(out, 'C', e.subject(), e.generation(), e.seenUs());
    } else if (event instanceof Confirmed e) {
      put(out, 'K', e.subject(), e.store(), e.generation(), e.seenUs());
    } else if (event instanceof Listed e) {
      put(out, 'L', e.subject(), e.store(), e.rows(), e.sentUs(), e.doneUs());
    } else if (event instanceof Certified e) {
      put(out, 'P', e.subject(), e.valid() ? 1 : 0, e.generation(), e.erasureId());
      put(out, e.storesConfirmed(), e.refusedWrites());
    } else if (event instanceof Sealed e) {
      put(out, 'X', e.subject(), e.valid() ? 1 : 0, e.refusals(), e.refusalsListed());
    } else if (event instanceof Intents e) {
      put(out, 'I', e.subject(), e.count());
    } else if (event instanceof Standing e) {
      put(
          out,
          'T',
          e.subject(),
          e.store(),
          e.erasureId(),
          e.verifiedAtMs(),
          e.purgedAtMs(),
          e.lapses());
    } else {
      Count e = (Count) event;
      put(out, 'n', e.subject(), e.store(), e.node(), e.rows());
      put(out, e.sentUs(), e.doneUs(), e.last() ? 1 : 0);
    }
  }

  static Event read(CodedInputStream in) throws IOException {
    int letter = in.readInt32();
    int subject = in.readInt32();
    return switch (letter) {
      case 'W', 'w' -> readWrite(subject, in, letter == 'w');
      case 'H' ->
          new JobTaken(subject, in.readInt32(), in.readInt64(), in.readInt64(), in.readInt64());
      case 'D' ->
          new JobAcked(subject, in.readInt32(), in.readInt64(), in.readInt64(), in.readInt64());
      case 'G' ->
          new Fetched(
              subject,
              in.readInt32(),
              in.readInt64(),
              in.readInt64(),
              in.readFixed32(),
              in.readInt64(),
              in.readInt64());
      case 'R' ->
          new Row(subject, in.readInt32(), in.readInt64(), in.readInt64(), in.readFixed32());
      case 'J' ->
          new JobDone(subject, in.readInt32(), in.readInt64(), in.readInt64(), in.readFixed32());
      case 'S' ->
          new Served(
              subject,
              in.readInt32(),
              VIAS.get(in.readInt32()),
              in.readInt64(),
              in.readInt64(),
              in.readInt64());
      case 'F' -> new Refused(subject, readRefusal(in), in.readInt64());
      case 'Q' -> new Resent(subject, in.readInt32(), in.readInt64());
      case 'A' -> new Audited(subject, readRefusal(in));
      case 'E' ->
          new Erase(subject, in.readInt64(), in.readInt64(), in.readInt64(), in.readInt64());
      case 'B' -> new ErasedBefore(subject);
      case 'C' -> new Complete(subject, in.readInt64(), in.readInt64());
      case 'K' -> new Confirmed(subject, in.readInt32(), in.readInt64(), in.readInt64());
      case 'L' ->
          new Listed(subject, in.readInt32(), in.readInt32(), in.readInt64(), in.readInt64());
      case 'P' ->
          new Certified(
              subject,
              in.readBool(),
              in.readInt64(),
              in.readInt64(),
              in.readInt64(),
              in.readInt64());
      case 'X' -> new Sealed(subject, in.readBool(), in.readInt64(), in.readInt64());
      case 'I' -> new Intents(subject, in.readInt64());
      case 'T' ->
          new Standing(
              subject,
              in.readInt32(),
              in.readInt64(),
              in.readInt64(),
              in.readInt64(),
              in.readInt32());
      case 'N', 'n' ->
          new Count(
              subject,
              in.readInt32(),
              letter == 'n' ? in.readInt32() : Event.NONE,
              in.readInt64(),
              in.readInt64(),
              in.readInt64(),
              in.readBool());
      default -> throw new IOException("The history is damaged: no event has the code " + letter);
    };
  }

  private static Write readWrite(int subject, CodedInputStream in, boolean withStream)
      throws IOException {
    int store = in.readInt32();
    long generation = in.readInt64();
    long id = in.readInt64();
    long key = id - in.readInt64();
    long sentUs = in.readInt64();
    long doneUs = sentUs + in.readInt64();
    Outcome outcome = OUTCOMES.get(in.readInt32());
    int stream = withStream ? in.readInt32() - 1 : Event.NONE;
    return new Write(subject, store, generation, id, key, sentUs, doneUs, outcome, stream);
  }

  private static Refusal readRefusal(CodedInputStream in) throws IOException {
    return new Refusal(
        in.readInt32(),
        in.readInt64(),
        in.readInt64(),
        Reason.forNumber(in.readInt32()),
        in.readInt64(),
        in.readInt64());
  }

  private static void put(CodedOutputStream out, Refusal r) throws IOException {
    put(
        out,
        r.node(),
        r.bootId(),
        r.sequence(),
        r.reason().getNumber(),
        r.expected(),
        r.observed());
  }

  private static void put(CodedOutputStream out, long... fields) throws IOException {
    for (long field : fields) {
      out.writeInt64NoTag(field);
    }
  }
}
