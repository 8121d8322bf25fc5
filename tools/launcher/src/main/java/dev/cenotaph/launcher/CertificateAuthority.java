package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Comparators;
import com.google.common.net.InetAddresses;
import dev.cenotaph.protocol.config.LiveTls;
import dev.cenotaph.protocol.config.Tls;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.CertException;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.PKCS8Generator;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;

/**
 * A cluster's certificate authority, as PEM text. Every key that is made here is ECDSA on P-256.
 */
record CertificateAuthority(String certificatePem, String keyPem) {
  /** So early that a machine which boots with a reset clock can still connect. */
  private static final Instant VALID_FROM = Instant.EPOCH;

  private static final Duration CA_LIFE = Duration.ofDays(30 * 365);
  private static final Duration NODE_LIFE = Duration.ofDays(10 * 365);
  private static final int SERIAL_BITS = 127;

  static CertificateAuthority create(String name) throws IOException {
    try {
      KeyPair keys = newKeys();
      // The space keeps this name apart from any node's.
      X500Name subject = new X500Name("CN=Cenotaph " + name);
      X509v3CertificateBuilder certificate =
          draft(subject, subject, keys, Instant.now().plus(CA_LIFE))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new CertificateAuthority(sign(certificate, keys.getPrivate()), privatePem(keys));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot create the certificate authority: " + e.getMessage(), e);
    }
  }

  /**
   * A company's own CA for this cluster, as a rule an intermediate one. Throws {@link
   * IllegalArgumentException} if it cannot issue certificates.
   */
  static CertificateAuthority read(Path certificateFile, Path keyFile) throws IOException {
    Object key = firstIn(keyFile);
    PrivateKeyInfo info =
        key instanceof PEMKeyPair pair
            ? pair.getPrivateKeyInfo()
            : key instanceof PrivateKeyInfo plain ? plain : null;
    if (info == null) {
      throw new IllegalArgumentException(
          keyFile + " must begin with a PEM key that has no password");
    }
    if (!(firstIn(certificateFile) instanceof X509CertificateHolder own)) {
      throw new IllegalArgumentException(certificateFile + " must begin with a PEM certificate");
    }
    BasicConstraints limits = BasicConstraints.fromExtensions(own.getExtensions());
    checkArgument(limits != null && limits.isCA(), "%s is no CA's certificate", certificateFile);
    checkArgument(own.isValidOn(Date.from(Instant.now())), "%s is not valid now", certificateFile);
    var ca = new CertificateAuthority(pem(own), pem(new PKCS8Generator(info, null)));
    checkArgument(
        ca.works(), "%s is not the RSA or elliptic-curve key of %s", keyFile, certificateFile);
    return ca;
  }

  /**
   * A new key, certified to serve at an address and to call other nodes under the node's name.
   *
   * @param trustedPem every CA that the node is to trust
   */
  Tls certify(String node, String address, String trustedPem) throws IOException {
    try {
      X509CertificateHolder own = (X509CertificateHolder) parse(certificatePem);
      KeyPair keys = newKeys();
      int kind = InetAddresses.isInetAddress(address) ? GeneralName.iPAddress : GeneralName.dNSName;
      KeyPurposeId[] uses = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      X509v3CertificateBuilder certificate =
          draft(
                  own.getSubject(),
                  new X500Name("CN=" + node),
                  keys,
                  Comparators.min(Instant.now().plus(NODE_LIFE), own.getNotAfter().toInstant()))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses))
              .addExtension(
                  Extension.subjectAlternativeName,
                  false,
                  new GeneralNames(new GeneralName(kind, address)))
              .addExtension(Extension.authorityKeyIdentifier, false, keyIdOf(own));
      PrivateKey signer = new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) parse(keyPem));
      // With an intermediate CA in the chain, a browser that trusts the company's root trusts the
      // node.
      String issuers = own.getSubject().equals(own.getIssuer()) ? "" : certificatePem;
      return new Tls(trustedPem, sign(certificate, signer) + issuers, privatePem(keys));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("Cannot certify " + node + ": " + e.getMessage(), e);
    }
  }

  /** Whether both parts can be read, and what the key signs is trusted under the certificate. */
  boolean works() {
    try {
      X509CertificateHolder own = (X509CertificateHolder) parse(certificatePem);
      X509CertificateHolder trial =
          (X509CertificateHolder)
              parse(certify("trial", "localhost", certificatePem).certificatePem());
      return trial.isSignatureValid(new JcaContentVerifierProviderBuilder().build(own));
    } catch (IOException
        | GeneralSecurityException
        | OperatorCreationException
        | CertException
        | RuntimeException unreadable) {
      // The parser answers bad text with null, another type, or any of several exceptions.
      return false;
    }
  }

  /** Another tool may have derived the CA's key id in another way. */
  private static AuthorityKeyIdentifier keyIdOf(X509CertificateHolder ca)
      throws GeneralSecurityException {
    SubjectKeyIdentifier stated = SubjectKeyIdentifier.fromExtensions(ca.getExtensions());
    return stated == null
        ? new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(ca.getSubjectPublicKeyInfo())
        : new AuthorityKeyIdentifier(stated.getKeyIdentifier());
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, KeyPair keys, Instant end)
      throws GeneralSecurityException, IOException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_BITS, new SecureRandom()),
            Date.from(VALID_FROM),
            Date.from(end),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static String sign(X509v3CertificateBuilder certificate, PrivateKey key)
      throws OperatorCreationException, IOException {
    return pem(
        certificate.build(new JcaContentSignerBuilder(LiveTls.signatureFor(key)).build(key)));
  }

  private static String privatePem(KeyPair keys) throws IOException {
    return pem(new JcaPKCS8Generator(keys.getPrivate(), null));
  }

  private static String pem(Object item) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(item);
    }
    return text.toString();
  }

  private static Object firstIn(Path pemFile) {
    try {
      return parse(Files.readString(pemFile, ISO_8859_1));
    } catch (IOException | IllegalStateException e) {
      throw new IllegalArgumentException("Cannot read " + pemFile + " as PEM: " + e, e);
    }
  }

  private static Object parse(String pem) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(pem))) {
      Object first = parser.readObject();
      // "openssl ecparam -genkey" names the curve before the key.
      return first instanceof ASN1ObjectIdentifier ? parser.readObject() : first;
    }
  }

  @Override
  public String toString() {
    return "CertificateAuthority[hidden]";
  }
}
