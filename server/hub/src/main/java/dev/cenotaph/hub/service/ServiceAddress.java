package dev.cenotaph.hub.service;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.cenotaph.protocol.config.NodeConfig;
import java.net.URI;
import java.net.URISyntaxException;

/** A service's {@code NAME.json}: where it is, and the bearer token that it expects of a hub. */
public record ServiceAddress(String url, String token) {
  private static final String BAD_URL =
      "the url must be https, or http to a loopback address, with no user name, query or fragment";

  public ServiceAddress {
    checkArgument(url != null && isUsable(url), BAD_URL);
    checkArgument(
        token != null && token.matches("[!-~]{1,4096}"),
        "the token must be 1 to 4,096 printable ASCII characters with no space");
    url = CharMatcher.is('/').trimTrailingFrom(url);
  }

  /** Whether a hub may send secrets there. */
  public static boolean isUsable(String url) {
    try {
      URI address = new URI(url);
      if (address.getHost() == null
          || address.getRawUserInfo() != null
          || address.getRawQuery() != null
          || address.getRawFragment() != null) {
        return false;
      }
      String host = CharMatcher.anyOf("[]").removeFrom(address.getHost());
      boolean local = host.equals("localhost") || NodeConfig.isLoopback(host);
      return "https".equals(address.getScheme()) || ("http".equals(address.getScheme()) && local);
    } catch (URISyntaxException e) {
      return false;
    }
  }

  /** Whether both lead to one service, though perhaps by different names of its host. */
  public boolean isAt(String otherUrl) {
    return sameServer(url, otherUrl)
        && URI.create(url).getPath().equals(URI.create(otherUrl).getPath());
  }

  /** Other names that resolve alike may be virtual hosts, so only {@code localhost} is resolved. */
  public static boolean sameServer(String url, String otherUrl) {
    return serverOf(url).equals(serverOf(otherUrl));
  }

  private static String serverOf(String url) {
    URI address = URI.create(url);
    String host = Ascii.toLowerCase(Strings.nullToEmpty(address.getHost()));
    int usualPort = "https".equals(address.getScheme()) ? 443 : 80;
    return (host.equals("localhost") || host.equals("[::1]") ? "127.0.0.1" : host)
        + ":"
        + (address.getPort() < 0 ? usualPort : address.getPort());
  }

  @Override
  public String toString() {
    return url;
  }
}
