package dev.cenotaph.proof;

/** What a signed document is. Its type is signed too, so that none can pass for another. */
public enum DocumentType {
  CERTIFICATE("cenotaph.certificate"),
  CHECKPOINT("cenotaph.checkpoint"),
  REPORT("cenotaph.report"),
  AUDIT_EXPORT("cenotaph.audit_export");

  /** The format version of every document type, and of the entries in an audit export. */
  public static final int FORMAT = 1;

  public final String type;

  DocumentType(String type) {
    this.type = type;
  }
}
