package io.loglake.ingest.registry;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.common.net.UrlEscapers;
import io.loglake.core.config.Settings;
import io.loglake.rpc.TlsChecks;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Reads schemas through Confluent's REST API. Calls block until interrupted. Thread-safe. */
final class RegistryClient implements AutoCloseable {
  private static final int MAX_SCHEMA_BYTES = 1 << 20;
  private static final int MAX_REFERENCE_COUNT = 100;
  private static final int MAX_MESSAGE_LENGTH = 200;
  private static final int SCHEMA_NOT_FOUND = 40403;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final String url;
  private final String username;
  private final String password;
  private final String caFile;
  private @Nullable HttpClient httpClient;

  /**
   * A schema's text, which is the last entry, after those of its references in dependency order.
   */
  static final class Source {
    final SequencedMap<String, String> textsByName = new LinkedHashMap<>();
    String schemaType = "";
    int sizeBytes;
    private final Set<String> referenceNames = new HashSet<>();
  }

  private record Response(String path, int status, JsonNode body) {}

  RegistryClient(Settings settings) {
    url = settings.get(RegistrySettings.URL).replaceFirst("/+$", "");
    username = settings.get(RegistrySettings.USERNAME);
    password = settings.get(RegistrySettings.PASSWORD);
    caFile = settings.get(RegistrySettings.TLS_CA_FILE);
  }

  boolean hasUrl() {
    return !url.isEmpty();
  }

  /**
   * Returns empty if the registry says that {@code schemaId} does not exist. Throws {@link
   * SchemaLimitException} for a schema over a limit.
   */
  Optional<Source> fetchSchema(int schemaId) throws IOException, InterruptedException {
    Source source = new Source();
    Response response = sendRequest("/schemas/ids/" + schemaId, source);
    // A proxy or a wrong URL also gives 404, but not this error code.
    if (response.status == 404 && response.body.path("error_code").asInt() == SCHEMA_NOT_FOUND) {
      return Optional.empty();
    }
    source.schemaType = response.body.path("schemaType").asText("AVRO");
    addSchema("schema-" + schemaId, response, source);
    return Optional.of(source);
  }

  @Override
  public synchronized void close() {
    if (httpClient != null) {
      httpClient.shutdownNow();
    }
  }

  private void addSchema(String name, Response response, Source source)
      throws IOException, InterruptedException {
    if (response.status != 200 || !response.body.path("schema").isTextual()) {
      throw new IOException(describeFailure(response));
    }
    for (JsonNode reference : response.body.path("references")) {
      String referenceName = reference.path("name").asText();
      if (source.referenceNames.add(referenceName)) {
        if (source.referenceNames.size() > MAX_REFERENCE_COUNT) {
          throw new SchemaLimitException("it has over " + MAX_REFERENCE_COUNT + " references");
        }
        String path =
            "/subjects/%s/versions/%d?deleted=true"
                .formatted(
                    UrlEscapers.urlPathSegmentEscaper().escape(reference.path("subject").asText()),
                    reference.path("version").asInt());
        addSchema(referenceName, sendRequest(path, source), source);
      }
    }
    source.textsByName.putLast(name, response.body.path("schema").asText());
  }

  private String describeFailure(Response response) {
    String detail =
        response.status == 401 || response.status == 403
            ? "check schema_registry.username and schema_registry.password"
            : response.body.path("message").asText("the response has no schema");
    return "GET %s%s returned HTTP %d: %s"
        .formatted(
            url, response.path, response.status, Ascii.truncate(detail, MAX_MESSAGE_LENGTH, "..."));
  }

  private Response sendRequest(String path, Source source)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Accept", "application/vnd.schemaregistry.v1+json, application/json");
    if (!username.isEmpty()) {
      byte[] credentials = (username + ":" + password).getBytes(StandardCharsets.UTF_8);
      request.header("Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
    }
    HttpClient client = getHttpClient();
    int status;
    byte[] body;
    try {
      HttpResponse<InputStream> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
      status = response.statusCode();
      try (InputStream stream = response.body()) {
        body = stream.readNBytes(MAX_SCHEMA_BYTES + 1);
      }
    } catch (SSLHandshakeException exception) {
      throw new IOException(
          "TLS handshake with %s failed: check schema_registry.tls_ca_file (%s)"
              .formatted(url, Throwables.getRootCause(exception).getMessage()),
          exception);
    } catch (IOException exception) {
      throw new IOException("GET %s%s failed: %s".formatted(url, path, exception), exception);
    }
    source.sizeBytes += body.length;
    if (source.sizeBytes > MAX_SCHEMA_BYTES && status == 200 && body[0] == '{') {
      throw new SchemaLimitException("with its references it is over 1 MiB");
    }
    try {
      return new Response(path, status, MAPPER.readTree(body));
    } catch (JacksonException _) {
      return new Response(path, status, MAPPER.missingNode());
    }
  }

  private synchronized HttpClient getHttpClient() throws IOException {
    if (httpClient == null) {
      HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
      httpClient = (caFile.isEmpty() ? builder : builder.sslContext(createTlsContext())).build();
    }
    return httpClient;
  }

  private SSLContext createTlsContext() throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, TlsChecks.createTrustManagers(caFile), null);
      return context;
    } catch (GeneralSecurityException exception) {
      throw new IOException(
          "cannot read schema_registry.tls_ca_file: " + exception.getMessage(), exception);
    }
  }

  /** A schema exists, but exceeds a limit. */
  static final class SchemaLimitException extends IOException {
    private static final long serialVersionUID = 1L;

    SchemaLimitException(String message) {
      super(message);
    }
  }
}
