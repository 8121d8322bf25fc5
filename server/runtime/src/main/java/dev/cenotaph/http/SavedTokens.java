package dev.cenotaph.http;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.v1.TokenList;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Base64;

/** A node's own copy of the token list, so that a restart forgets no revocation. */
public final class SavedTokens {
  private static final int FORMAT = 1;

  private record Contents(int format, String rollBase64) {
    Contents {
      Formats.check(format, FORMAT);
    }
  }

  private SavedTokens() {}

  /** The node's configured tokens, and all that it has heard of since. */
  public static Grants load(NodeConfig config) {
    Grants grants = new Grants(config.grants(), config.self().hub() ? null : config.self().store());
    if (Files.exists(HeardFile.TOKENS.of(config))) {
      byte[] tokenList =
          Base64.getDecoder()
              .decode(Json.read(HeardFile.TOKENS.of(config), Contents.class).rollBase64);
      grants.learn(Io.call(() -> TokenList.parseFrom(tokenList)));
    }
    grants.authority().learn(SavedMembers.load(config));
    return grants;
  }

  static void save(NodeConfig config, TokenList tokenList) throws IOException {
    Contents contents =
        new Contents(FORMAT, Base64.getEncoder().encodeToString(tokenList.toByteArray()));
    DurableFiles.createFolder(HeardFile.folder(config));
    DurableFiles.replace(HeardFile.TOKENS.of(config), Json.MAPPER.writeValueAsBytes(contents));
  }
}
