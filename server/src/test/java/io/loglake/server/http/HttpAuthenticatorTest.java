package io.loglake.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.config.Settings;
import io.loglake.core.security.ScramVerifier;
import io.loglake.server.auth.Credential;
import io.loglake.server.config.ServerSettings;
import io.loglake.sql.UserIdentity;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpAuthenticatorTest {
  private static final Map<String, String> PASSWORD_BY_USER =
      Map.of("team", "first:secret", "team:ann", "second:secret");

  @ParameterizedTest
  @CsvSource({
    "team:first:secret, 200, team",
    "team:ann:second:secret, 200, team:ann",
    "team:ann:first:secret, 401, ",
    "team:second:secret, 401, ",
    "team:ann, 401, "
  })
  void acceptsColonsInTheUserNameAndThePassword(
      String credentials, int expectedStatus, String expectedUser) throws Exception {
    HttpAuthenticator authenticator =
        TestAuthenticators.create(
            "admin password",
            name ->
                Optional.ofNullable(PASSWORD_BY_USER.get(name))
                    .map(ScramVerifier::create)
                    .map(verifier -> new Credential(new UserIdentity(name, 1), verifier)));
    try (HttpListener listener =
            new HttpListener(new Settings(Map.of("http.port", "0")), ServerSettings.HTTP_PORT);
        HttpClient client = HttpClient.newHttpClient()) {
      listener.addHandler(
          "/",
          exchange ->
              HttpResponses.sendText(
                  exchange, 200, authenticator.authenticateUser(exchange).user().name()));
      URI uri = URI.create("http://127.0.0.1:" + listener.getAddress().getPort());
      for (String header :
          List.of(
              "Bearer " + credentials,
              "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)))) {
        HttpResponse<String> response =
            client.send(
                HttpRequest.newBuilder(uri).header("Authorization", header).build(),
                HttpResponse.BodyHandlers.ofString());

        assertThat(response.statusCode()).isEqualTo(expectedStatus);
        assertThat(response.body()).doesNotContain("secret");
        if (expectedUser != null) {
          assertThat(response.body().strip()).isEqualTo(expectedUser);
        }
      }
    }
  }
}
