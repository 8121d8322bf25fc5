package dev.cenotaph.hub.s3;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.cenotaph.hub.service.ServiceAddress;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's {@code NAME.json}. The keys and the region come from here alone, and never from a
 * metadata service.
 *
 * @param prefix the folder that holds the subjects' folders. It is empty, or ends with a slash.
 * @param prefixIsRight an operator's word for a prefix that looks wrong
 * @param idsAreEncoded an operator's word that no subject has a folder with an unencoded id
 * @param downloadBase a proxy in front of the hubs, for downloaders that cannot reach them
 */
public record BucketSettings(
    String endpoint,
    String region,
    String bucket,
    String prefix,
    String accessKey,
    String secretKey,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean prefixIsRight,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean idsAreEncoded,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String downloadBase) {
  private static final String USABLE =
      "must be https, or http to a loopback address, with no user name, query or fragment";
  private static final String SECRET = "[!-~]{1,256}";

  public BucketSettings {
    checkArgument(endpoint != null && ServiceAddress.isUsable(endpoint), "the endpoint %s", USABLE);
    region = requireNonNullElse(region, "us-east-1");
    checkArgument(region.matches("[a-z0-9-]{1,63}"), "the region must be like eu-west-1");
    checkArgument(
        bucket != null && bucket.matches("[a-z0-9][a-z0-9.-]{2,62}"),
        "the bucket's name must be 3 to 63 lower-case letters, digits, dots and hyphens");
    checkArgument(
        prefix != null
            && prefix.length() <= 100
            && (prefix.isEmpty() || prefix.matches("\\w[\\w=-]*(/\\w[\\w=-]*)*/?")),
        "the prefix must be a path of up to 100 characters, like customers/files, or be empty for the whole bucket");
    prefix = prefix.isEmpty() || prefix.endsWith("/") ? prefix : prefix + "/";
    checkArgument(
        accessKey != null
            && accessKey.matches(SECRET)
            && secretKey != null
            && secretKey.matches(SECRET),
        "access_key and secret_key must be printable ASCII with no space");
    checkArgument(
        downloadBase == null || ServiceAddress.isUsable(downloadBase), "download_base %s", USABLE);
  }

  /** Whether a subject's folder in one could hold objects of the other. */
  public boolean overlaps(BucketSettings other) {
    return ServiceAddress.sameServer(endpoint, other.endpoint)
        && bucket.equals(other.bucket)
        && (prefix.startsWith(other.prefix) || other.prefix.startsWith(prefix));
  }

  @Override
  public String toString() {
    return bucket + "/" + prefix;
  }
}
