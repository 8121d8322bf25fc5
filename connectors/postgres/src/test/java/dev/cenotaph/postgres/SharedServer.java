package dev.cenotaph.postgres;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One server for a test class. It starts inside the first test, so that each test is skipped. */
public final class SharedServer implements AfterAllCallback {
  private @Nullable TestServer server;

  public TestServer server() throws Exception {
    if (server == null) {
      server = TestServer.start();
    }
    return server;
  }

  @Override
  public void afterAll(ExtensionContext context) throws Exception {
    if (server != null) {
      server.close();
      server = null;
    } else if (TestServer.programs().isEmpty()) {
      System.out.println("Skipped " + context.getDisplayName() + ": " + TestServer.ABSENT);
    }
  }
}
