package dev.cenotaph.hub;

import com.google.common.io.MoreFiles;
import dev.cenotaph.hub.connector.Connector;
import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;

/**
 * Finds a hub's connectors: those on its own class path, and those in {@code connectors/NAME/}
 * beside its jar. Each such folder has a class loader of its own, so its libraries meet no other
 * connector's, and no other node loads them. A class that the hub has is always the hub's.
 */
final class Connectors {
  interface Call<T, E extends Exception> {
    T call() throws E;
  }

  private Connectors() {}

  static List<Connector> installed() throws IOException {
    try {
      URL jar = Connectors.class.getProtectionDomain().getCodeSource().getLocation();
      return load(Path.of(jar.toURI()).resolveSibling("connectors"));
    } catch (URISyntaxException e) {
      throw new IOException(e);
    }
  }

  static List<Connector> load(Path folders) throws IOException {
    ClassLoader hub = Connectors.class.getClassLoader();
    List<Connector> all = new ArrayList<>(ownOf(hub));
    if (Files.isDirectory(folders)) {
      for (Path folder : MoreFiles.listFiles(folders)) {
        if (Files.isDirectory(folder)) {
          all.addAll(ownOf(new ConnectorLoader(folder, hub)));
        }
      }
    }
    return all;
  }

  /** Libraries look for their own plug-ins through the thread's class loader. */
  static <T, E extends Exception> T within(Object owner, Call<T, E> call) throws E {
    Thread thread = Thread.currentThread();
    ClassLoader before = thread.getContextClassLoader();
    thread.setContextClassLoader(owner.getClass().getClassLoader());
    try {
      return call.call();
    } finally {
      thread.setContextClassLoader(before);
    }
  }

  private static List<Connector> ownOf(ClassLoader loader) {
    return ServiceLoader.load(Connector.class, loader).stream()
        .filter(provider -> loader.equals(provider.type().getClassLoader()))
        .map(ServiceLoader.Provider::get)
        .toList();
  }
}
