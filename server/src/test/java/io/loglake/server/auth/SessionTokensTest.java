package io.loglake.server.auth;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.core.security.ScramVerifier;
import io.loglake.sql.UserIdentity;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SessionTokensTest {
  private static final String USER_NAME = "zoë.analyst";
  private static final Credential ANALYST =
      new Credential(new UserIdentity(USER_NAME, 7), ScramVerifier.create("first password"));

  private final Map<String, Credential> credentials = new HashMap<>(Map.of(USER_NAME, ANALYST));
  private Instant currentTime = Instant.parse("2026-01-01T00:00:00Z");
  private final SessionTokens tokens = createTokens("secret", "password");

  private SessionTokens createTokens(String clusterSecret, String adminPassword) {
    Authenticator authenticator =
        new Authenticator(
            adminPassword, name -> Optional.ofNullable(credentials.get(name)), _ -> {});
    return new SessionTokens(authenticator, clusterSecret, adminPassword, () -> currentTime);
  }

  @Test
  void expiresAfterItsLifetime() {
    String token = tokens.createToken(ANALYST);

    currentTime = currentTime.plus(Duration.ofHours(12)).minusSeconds(1);
    assertThat(tokens.verifyToken(token)).contains(ANALYST);
    currentTime = currentTime.plusSeconds(1);
    assertThat(tokens.verifyToken(token)).isEmpty();
  }

  @Test
  void isValidOnlyOnNodesWithTheSameSecretAndAdminPassword() {
    String token =
        tokens.createToken(new Credential(UserIdentity.ADMIN, ScramVerifier.create("password")));

    assertThat(createTokens("secret", "password").verifyToken(token).map(Credential::user))
        .contains(UserIdentity.ADMIN);
    assertThat(createTokens("other secret", "password").verifyToken(token)).isEmpty();
    assertThat(createTokens("secret", "other password").verifyToken(token)).isEmpty();
  }

  @Test
  void endsWhenThePasswordChangesOrTheUserIsDroppedOrRecreated() {
    String token = tokens.createToken(ANALYST);

    credentials.put(USER_NAME, new Credential(ANALYST.user(), ScramVerifier.create("second")));
    assertThat(tokens.verifyToken(token)).isEmpty();
    credentials.clear();
    assertThat(tokens.verifyToken(token)).isEmpty();
    credentials.put(USER_NAME, new Credential(new UserIdentity(USER_NAME, 8), ANALYST.verifier()));
    assertThat(tokens.verifyToken(token)).isEmpty();
  }

  @Test
  void refusesEveryTruncationAndChangedCharacter() {
    String token = tokens.createToken(ANALYST);

    for (int index = 0; index < token.length(); index++) {
      String prefix = token.substring(0, index);
      char replacement = token.charAt(index) == '9' ? '8' : '9';
      assertThat(tokens.verifyToken(prefix)).isEmpty();
      assertThat(tokens.verifyToken(prefix + replacement + token.substring(index + 1))).isEmpty();
    }
  }
}
