package dev.cenotaph.protocol.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.cenotaph.protocol.config.LiveTls;
import dev.cenotaph.protocol.config.Tls;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import javax.net.ssl.SSLException;

/** One party's TLS settings, for each kind of port. They differ in that gRPC negotiates HTTP/2. */
record TlsContexts(SslContext frames, SslContext grpc) {
  static TlsContexts ofApp(String caPem) {
    return build(caller().trustManager(pem(caPem)));
  }

  static TlsContexts ofPeer(Tls own) {
    LiveTls live = LiveTls.of(own);
    return build(caller().trustManager(live.trust()).keyManager(live.keys()));
  }

  /** Apps present no certificate. {@link Callers} demands one with a node's token. */
  static TlsContexts ofServer(Tls own) {
    LiveTls live = LiveTls.of(own);
    return build(
        SslContextBuilder.forServer(live.keys())
            .trustManager(live.trust())
            .clientAuth(ClientAuth.OPTIONAL));
  }

  private static SslContextBuilder caller() {
    return SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
  }

  private static TlsContexts build(SslContextBuilder settings) {
    try {
      SslContext frames = settings.build();
      return new TlsContexts(frames, GrpcSslContexts.configure(settings).build());
    } catch (SSLException e) {
      throw new IllegalArgumentException("Cannot read the TLS material", e);
    }
  }

  private static InputStream pem(String text) {
    return new ByteArrayInputStream(text.getBytes(US_ASCII));
  }
}
