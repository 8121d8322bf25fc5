package dev.cenotaph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** An OpenAPI file, which judges calls written as {@code "GET /path?query"}. */
final class ApiFile {
  private final SchemaRegistry schemas =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private final JsonNode file;
  private final Map<String, JsonNode> operations = new TreeMap<>();
  private final Set<String> neverSucceeded;

  /** The file that the cluster serves. */
  ApiFile(TestCluster cluster) throws IOException {
    String text =
        cluster
            .send(cluster.layout.nodes().get(0), "", "GET", "/openapi.yaml", "")
            .expect(200)
            .body();
    file = new YAMLMapper().readTree(text);
    for (var path : file.get("paths").properties()) {
      for (var method : path.getValue().properties()) {
        operations.put(
            method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey(), method.getValue());
      }
    }
    neverSucceeded = new TreeSet<>(operations.keySet());
  }

  List<String> operations(String tag) {
    return operations.keySet().stream()
        .filter(name -> texts(operations.get(name).get("tags")).contains(tag))
        .toList();
  }

  List<String> roles(String operation) {
    return operations.get(operation).get("security").findValues("token").stream()
        .flatMap(roles -> texts(roles).stream())
        .toList();
  }

  Set<String> neverSucceeded() {
    return neverSucceeded;
  }

  /** Posts as the operator, and checks the request and its success against the file. */
  void checkPost(TestCluster cluster, String path, Map<String, ?> body) {
    checkRequest("POST " + path, Json.MAPPER.valueToTree(body));
    checkAnswer("POST " + path, cluster.operate("POST", path, body).expect(200));
  }

  void checkRequest(String call, JsonNode body) {
    JsonNode content = operations.get(operationOf(call)).at("/requestBody/content");
    validate(call, content.path("application/json").path("schema"), body);
  }

  void checkAnswer(String call, TestCluster.Answer answer) {
    String operation = operationOf(call);
    JsonNode responses = operations.get(operation).get("responses");
    String status = Integer.toString(answer.status());
    JsonNode response = responses.get(responses.has(status) ? status : "default");
    if (response.has("$ref")) {
      response = file.at(response.get("$ref").asText().substring(1));
    }
    String type = answer.contentType().replaceFirst(";.*", "");
    assertThat(response.get("content").fieldNames()).toIterable().as(call).contains(type);
    if (type.endsWith("/json") || type.endsWith("+json")) {
      validate(call, response.get("content").get(type).path("schema"), answer.json());
    }
    if (answer.status() < 300) {
      neverSucceeded.remove(operation);
    }
  }

  /** A literal path wins over one with a parameter in its place. */
  private String operationOf(String call) {
    return operations.keySet().stream()
        .filter(name -> call.matches(name.replaceAll("\\{\\w+}", "[^/?]+") + "(\\?.*)?"))
        .min(Comparator.comparing(name -> name.contains("{")))
        .orElseThrow(() -> new AssertionError(call + " is not in the file"));
  }

  private void validate(String call, JsonNode schema, JsonNode value) {
    assertThat(schema.isObject()).as("%s has a schema", call).isTrue();
    ObjectNode whole = schema.deepCopy();
    whole.set("components", file.get("components"));
    assertThat(schemas.getSchema(whole).validate(value)).as("%s: %s", call, value).isEmpty();
  }

  private static List<String> texts(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }
}
