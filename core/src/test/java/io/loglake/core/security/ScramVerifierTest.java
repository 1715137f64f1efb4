package io.loglake.core.security;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScramVerifierTest {
  /** Commit 48cf409, which applied NFKC without the rest of SASLprep, wrote these. */
  @ParameterizedTest
  @CsvSource({
    "so\u00adft, SCRAM-SHA-256$4096:xX+4Kp5S6DjwcfNMzlm7LQ==$jHAdAALirmxCyCcH3GtFQQaixqqR2CBJjz+EU+Q8WtI=:4jbLFS+fGxGhmK5SPItt6pVMQwEFkQFeuA6DrKDDboc=",
    "Ⅸé, SCRAM-SHA-256$4096:0n/Yt2g3Yqyh1EITdqBJ0Q==$JHbyx3rdbsgwc8BlCVoG3OnCSRALXhdX0d0Y0Sn/rF8=:JXjRGMC+CjMBOwONsClke0Tc3FdYEtfUzepRdzsh25Y="
  })
  void acceptsAVerifierOfAnEarlierRelease(String password, String text) {
    ScramVerifier verifier = ScramVerifier.parse(text).orElseThrow();

    assertThat(verifier.matchesPassword(password)).isTrue();
    assertThat(verifier.matchesPassword(password + "x")).isFalse();
  }

  /** KEY stands for a valid key, and each of the other words for 44 characters that are none. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0:c2FsdA==$KEY:KEY",
        "4096:a$KEY:KEY",
        "4096:=$KEY:KEY",
        "4096:c2_sdA==$KEY:KEY",
        "4096:c2FsdA==$PADDING:KEY",
        "4096:c2FsdA==$KEY:UNDERSCORES",
        "4096:c2FsdA==$LONG:KEY"
      })
  void rejectsAMalformedVerifier(String fields) {
    String text =
        "SCRAM-SHA-256$"
            + fields
                .replace("KEY", "A".repeat(43) + "=")
                .replace("PADDING", "=".repeat(44))
                .replace("UNDERSCORES", "_".repeat(44))
                .replace("LONG", "A".repeat(44));

    assertThat(ScramVerifier.parse(text)).isEmpty();
  }
}
