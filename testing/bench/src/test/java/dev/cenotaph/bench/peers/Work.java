package dev.cenotaph.bench.peers;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.AuthorityClient;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Row;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/** The writes that the peers were given, and the check of what became of them. Thread-safe. */
final class Work {
  static final String STORE = "ledger";

  private static final long SUBJECTS = 40_000_000;
  private static final long ERASED_EVERY = 400;
  private static final double ZIPF_EXPONENT = 0.99;
  private static final double ZIPF_AREA = Math.pow(SUBJECTS + 1, 1 - ZIPF_EXPONENT) - 1;

  /** Spreads the ranks over the ids, and so decides how hot the erased subjects are. */
  private static final long SCATTER = 2_654_435_761L;

  private static final int VALUE_BYTES = 200;
  private static final int READ_BACK_EVERY = 1000;
  private static final int CHECKS_IN_FLIGHT = 200;

  private final boolean fenced;
  private final ByteString noise;
  private final AtomicLong rows = new AtomicLong();
  private final LongAdder refusals = new LongAdder();
  private final Set<String> refusedSubjects = ConcurrentHashMap.newKeySet();
  private final Queue<Write> toReadBack = new ConcurrentLinkedQueue<>();

  /** With no fence, no subject is erased. */
  Work(boolean fenced) {
    this.fenced = fenced;
    byte[] bytes = new byte[8 << 20];
    new Random(1).nextBytes(bytes);
    noise = ByteString.copyFrom(bytes);
  }

  void erase(AuthorityClient authority) {
    List<String> subjects =
        LongStream.iterate(0, id -> id < SUBJECTS, id -> id + ERASED_EVERY)
            .filter(this::erased)
            .mapToObj(Long::toString)
            .toList();
    Lists.partition(subjects, Limits.SUBJECTS_PER_CALL).stream()
        .flatMap(part -> authority.eraseAll(part).join().stream())
        .map(EraseResult::getErasureId)
        .map(authority::awaitComplete)
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** A new row. */
  Write next() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long rank = (long) Math.pow(1 + ZIPF_AREA * random.nextDouble(), 1 / (1 - ZIPF_EXPONENT));
    int from = random.nextInt(noise.size() - VALUE_BYTES);
    return Write.put(
        Long.toString((rank * SCATTER + 1) % SUBJECTS),
        Generations.FIRST,
        Long.toString(rows.getAndIncrement()),
        noise.substring(from, from + VALUE_BYTES));
  }

  /** Whether the outcome is the only right one. Notes what {@link #check} must find. */
  boolean right(Write write, Outcome outcome) {
    if (erased(Long.parseLong(write.subject()))) {
      refusals.increment();
      refusedSubjects.add(write.subject());
      return outcome instanceof Outcome.Erased;
    }
    if (ThreadLocalRandom.current().nextInt(READ_BACK_EVERY) == 0) {
      toReadBack.add(write);
    }
    return outcome instanceof Outcome.Accepted;
  }

  /** Throws unless the store and the audit log agree with the answers. Says what it compared. */
  String check(CenotaphClient writer, AuthorityClient authority) throws InterruptedException {
    StoreClient store = writer.store(STORE);
    for (List<Write> part : Iterables.partition(toReadBack, CHECKS_IN_FLIGHT)) {
      var reads = part.stream().map(write -> store.get(write.subject(), write.key())).toList();
      for (int i = 0; i < part.size(); i++) {
        Optional<ByteString> value = reads.get(i).join().map(Row::getValue);
        verify(value.equals(Optional.of(part.get(i).value())), "Lost or changed: %s", part.get(i));
      }
    }
    for (List<String> part : Iterables.partition(refusedSubjects, CHECKS_IN_FLIGHT)) {
      for (CompletableFuture<Long> count : part.stream().map(store::count).toList()) {
        verify(count.join() == 0, "An erased subject has rows");
      }
    }
    LongAdder audited = new LongAdder();
    authority.refusals("", batch -> audited.add(batch.getRefusalsCount()));
    verify(audited.sum() == refusals.sum(), "%s refusals, %s audited", refusals, audited);
    return String.format(
        Locale.ROOT,
        "read_back=%d counted_zero=%d audited=%s",
        toReadBack.size(),
        refusedSubjects.size(),
        audited);
  }

  private boolean erased(long id) {
    return fenced && id % ERASED_EVERY == 0;
  }
}
