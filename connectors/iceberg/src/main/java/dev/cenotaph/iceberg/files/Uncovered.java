package dev.cenotaph.iceberg.files;

/** Why a table cannot be covered as it is, and the way on. It holds no personal data. */
public final class Uncovered extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Uncovered(String reason) {
    super(reason);
  }

  /** A file's folders may be named for its rows' values, so only its own name is given. */
  public static Uncovered file(String path, String reason) {
    return new Uncovered("its file " + TableFiles.nameOf(path) + " " + reason);
  }
}
