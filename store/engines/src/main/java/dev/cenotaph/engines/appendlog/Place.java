package dev.cenotaph.engines.appendlog;

/**
 * Where a record is in its segment, packed in a long that sorts in the order of writing: how many
 * records come before it, and at which byte it starts.
 */
final class Place {
  static final long FIRST = of(0, FileHeader.BYTES);

  private Place() {}

  static long of(int ordinal, int position) {
    return (long) ordinal << Integer.SIZE | position;
  }

  static int ordinal(long place) {
    return (int) (place >>> Integer.SIZE);
  }

  static int position(long place) {
    return (int) place;
  }

  static long after(long place, int recordBytes) {
    return of(ordinal(place) + 1, position(place) + recordBytes);
  }
}
