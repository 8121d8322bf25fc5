package dev.cenotaph.authority;

import dev.cenotaph.http.NodeProcess;

/** An authority node's process. Its one argument is the path of its node.json. */
public final class AuthorityMain {
  private AuthorityMain() {}

  public static void main(String[] args) {
    NodeProcess.run(args, AuthorityServer::start);
  }
}
