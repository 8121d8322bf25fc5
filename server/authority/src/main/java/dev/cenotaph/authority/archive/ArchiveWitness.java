package dev.cenotaph.authority.archive;

import dev.cenotaph.authority.service.ArchiveLink;
import dev.cenotaph.protocol.v1.Mark;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Lets the members' archives witness a change.
 *
 * @param flusher brings this node's archive up to date
 * @param marks asks each member for the last mark in its archive
 * @param applied tells the marks of this history
 */
public record ArchiveWitness(
    Supplier<CompletableFuture<?>> flusher,
    Supplier<List<CompletableFuture<Mark>>> marks,
    Predicate<Mark> applied)
    implements ArchiveLink {
  @Override
  public CompletableFuture<Boolean> mostHold(long number) {
    List<CompletableFuture<Mark>> answers = marks.get();
    CompletableFuture<Boolean> most = new CompletableFuture<>();
    AtomicInteger holders = new AtomicInteger();
    AtomicInteger others = new AtomicInteger();
    for (CompletableFuture<Mark> answer : answers) {
      var unused =
          answer.whenComplete(
              (mark, failure) -> {
                if (failure == null && mark.getNumber() >= number && applied.test(mark)) {
                  if (2 * holders.incrementAndGet() > answers.size()) {
                    most.complete(true);
                  }
                } else if (2 * others.incrementAndGet() >= answers.size()) {
                  most.complete(false);
                }
              });
    }
    return most;
  }

  @Override
  public CompletableFuture<?> flush() {
    return flusher.get();
  }
}
