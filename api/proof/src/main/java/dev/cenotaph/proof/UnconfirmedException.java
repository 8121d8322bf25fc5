package dev.cenotaph.proof;

/**
 * A document is whole and rightly signed, but by a replaced key that is not listed as having issued
 * it. It may be true, or the work of someone who took that key.
 */
public final class UnconfirmedException extends NotProvenException {
  UnconfirmedException() {
    super(
        "its signature is right, but its key was replaced, and the key file has no record of"
            + " issuing it, so it may be true or forged. Fetch it again, or fetch the keys with"
            + " \"cenotaph public-key --for FILE\". If you know that it is older than any theft of"
            + " that key, use a key file that holds that key's block alone");
  }
}
