package dev.cenotaph.cli.remote;

import static java.util.stream.Collectors.joining;

import dev.cenotaph.protocol.Unavailability;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Why each of the authority's nodes was unavailable, in one round of asking them all. */
final class Refusals {
  private final List<Failure> all = new ArrayList<>();

  void add(Failure refusal) {
    all.add(refusal);
  }

  /** Whether a node waits for an election or its result, and enough are up to hold one. */
  boolean mayPass() {
    long silent = all.stream().filter(refusal -> refusal.problem().isMissingNode()).count();
    return 2 * silent <= all.size()
        && first(Unavailability.NO_MAJORITY).isPresent()
        && first(Unavailability.UNCONFIRMED).isEmpty();
  }

  Failure failure() {
    return first(Unavailability.UNCONFIRMED)
        .map(refusal -> Failure.unconfirmed(String.valueOf(refusal.getMessage())))
        .orElseGet(
            () ->
                Failure.unavailable(
                    all.stream().map(Failure::getMessage).distinct().collect(joining("; "))));
  }

  private Optional<Failure> first(Unavailability why) {
    return all.stream()
        .filter(refusal -> refusal.problem().path("reason").asText().equals(why.reason()))
        .findFirst();
  }
}
