package dev.cenotaph.hub.s3;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.cenotaph.hub.service.ServiceAddress;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's {@code NAME.json}.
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
  public BucketSettings {
    region = new S3Access(endpoint, region, accessKey, secretKey).region();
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
        downloadBase == null || ServiceAddress.isUsable(downloadBase),
        "download_base %s",
        S3Access.USABLE);
  }

  S3Access access() {
    return new S3Access(endpoint, region, accessKey, secretKey);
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
