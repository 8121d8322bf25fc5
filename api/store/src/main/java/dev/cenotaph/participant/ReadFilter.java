package dev.cenotaph.participant;

/** Says which rows a reader may see, by the newest fences that the node holds. Thread-safe. */
public interface ReadFilter {
  /** The highest generation of the subject's rows that must stay hidden. */
  long deadThrough(String subject);

  default boolean shows(String subject, long generation) {
    return generation > deadThrough(subject);
  }
}
