package dev.cenotaph.hub.s3;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.cenotaph.hub.service.ServiceAddress;
import java.net.URI;
import java.time.Duration;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFileSystemSetting;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * How a hub reaches an S3 server. The keys and the region come from here alone, and never from a
 * metadata service or the host's files.
 */
public record S3Access(String endpoint, String region, String accessKey, String secretKey) {
  static final String USABLE =
      "must be https, or http to a loopback address, with no user name, query or fragment";
  private static final String SECRET = "[!-~]{1,256}";
  private static final int MOST_CONNECTIONS = 4096;

  public S3Access {
    checkArgument(endpoint != null && ServiceAddress.isUsable(endpoint), "the endpoint %s", USABLE);
    region = requireNonNullElse(region, "us-east-1");
    checkArgument(region.matches("[a-z0-9-]{1,63}"), "the region must be like eu-west-1");
    checkArgument(
        accessKey != null
            && accessKey.matches(SECRET)
            && secretKey != null
            && secretKey.matches(SECRET),
        "access_key and secret_key must be printable ASCII with no space");
  }

  /**
   * Some requests are never repeated, so a connection is dropped before a server would close it.
   */
  public static SdkHttpClient connect(Duration socketTimeout) {
    return Apache5HttpClient.builder()
        .maxConnections(MOST_CONNECTIONS)
        .connectionTimeout(Duration.ofSeconds(3))
        .socketTimeout(socketTimeout)
        .connectionMaxIdleTime(Duration.ofSeconds(3))
        .expectContinueEnabled(false)
        .proxyConfiguration(
            ProxyConfiguration.builder()
                .useSystemPropertyValues(false)
                .useEnvironmentVariableValues(false)
                .build())
        .build();
  }

  public S3ClientBuilder client(SdkHttpClient http) {
    // The host's AWS files are for other programs. The library parses them even if given its own.
    System.setProperty(ProfileFileSystemSetting.AWS_CONFIG_FILE.property(), "/dev/null");
    System.setProperty(
        ProfileFileSystemSetting.AWS_SHARED_CREDENTIALS_FILE.property(), "/dev/null");
    return S3Client.builder()
        .httpClient(http)
        .endpointOverride(URI.create(endpoint))
        .region(Region.of(region))
        .credentialsProvider(keys())
        .fipsEnabled(false)
        .dualstackEnabled(false)
        .useArnRegion(false)
        .disableMultiRegionAccessPoints(true)
        .disableS3ExpressSessionAuth(true)
        // Some servers take DeleteObjects only with Content-MD5.
        .addPlugin(LegacyMd5Plugin.create())
        .defaultsMode(DefaultsMode.STANDARD)
        .serviceConfiguration(plain())
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
  }

  /** It follows {@link #client}. */
  S3Presigner signer() {
    return S3Presigner.builder()
        .endpointOverride(URI.create(endpoint))
        .region(Region.of(region))
        .credentialsProvider(keys())
        .fipsEnabled(false)
        .dualstackEnabled(false)
        .disableS3ExpressSessionAuth(true)
        .serviceConfiguration(plain())
        .build();
  }

  private StaticCredentialsProvider keys() {
    return StaticCredentialsProvider.create(AwsBasicCredentials.create(accessKey, secretKey));
  }

  private static S3Configuration plain() {
    return S3Configuration.builder()
        .pathStyleAccessEnabled(true)
        .chunkedEncodingEnabled(false)
        .build();
  }

  @Override
  public String toString() {
    return endpoint;
  }
}
