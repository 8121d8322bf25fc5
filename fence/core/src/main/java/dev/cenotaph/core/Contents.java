package dev.cenotaph.core;

import java.io.IOException;
import java.io.OutputStream;

/** Bytes that may be too many to hold at once. Each call writes the same ones. */
@FunctionalInterface
public interface Contents {
  void writeTo(OutputStream out) throws IOException;
}
