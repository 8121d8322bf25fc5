package dev.cenotaph.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.cenotaph.protocol.v1.Fence;
import java.util.List;

/** A batch of fences to append to the log, with their hashes computed once. */
final class FenceBatch {
  final List<Fence> fences;
  final byte[][] ids;
  final long[] idHashes;

  /** The chain before each fence, and then after the last. */
  final byte[][] links;

  FenceBatch(byte[] start, List<Fence> fences) {
    this.fences = fences;
    ids = new byte[fences.size()][];
    idHashes = new long[ids.length];
    links = new byte[ids.length + 1][];
    links[0] = start;
    FenceChain chain = new FenceChain(start);
    for (int i = 0; i < ids.length; i++) {
      ids[i] = fences.get(i).getSubject().getBytes(ISO_8859_1);
      idHashes[i] = FenceIndex.hash(ids[i]);
      chain.add(ids[i], fences.get(i).getGeneration());
      links[i + 1] = chain.hash();
    }
  }

  byte[] end() {
    return links[ids.length];
  }
}
