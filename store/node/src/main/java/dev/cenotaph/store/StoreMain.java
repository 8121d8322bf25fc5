package dev.cenotaph.store;

import dev.cenotaph.http.NodeProcess;

/** A store node's process. Its one argument is the path of its node.json. */
public final class StoreMain {
  private StoreMain() {}

  public static void main(String[] args) {
    NodeProcess.run(args, StoreServer::start);
  }
}
