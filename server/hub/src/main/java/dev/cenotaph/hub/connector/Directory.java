package dev.cenotaph.hub.connector;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;

/**
 * A store that knows which subjects have an identifier, such as an e-mail address. No identifier
 * may enter a log or a failure's message.
 */
public interface Directory {
  List<String> resolve(String kind, String value) throws StoreFailure;

  /** By kind. It answers for an erased subject too, until that is swept. */
  Map<String, JsonNode> identifiers(String subject) throws StoreFailure;
}
