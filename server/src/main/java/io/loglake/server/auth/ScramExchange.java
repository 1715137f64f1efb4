package io.loglake.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.security.ScramVerifier;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server's side of one SCRAM-SHA-256 exchange (RFC 5802), without channel binding. */
public final class ScramExchange {
  public static final String MECHANISM = "SCRAM-SHA-256";
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("([ny],,)(n=[^,]*,r=([^,]+)(?:,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(c=([^,]+),r=([^,]+)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");

  private final ScramVerifier verifier;
  private final String encodedHeader;
  private final String clientFirstBare;
  private final String nonce;

  public ScramExchange(ScramVerifier verifier, String clientFirstMessage) {
    Matcher matcher = matchMessage(CLIENT_FIRST, clientFirstMessage);
    this.verifier = verifier;
    this.encodedHeader = Base64.getEncoder().encodeToString(matcher.group(1).getBytes(UTF_8));
    this.clientFirstBare = matcher.group(2);
    this.nonce = matcher.group(3) + Secrets.generateSecret();
  }

  public String getServerFirstMessage() {
    return "r=" + nonce + ",s=" + verifier.salt() + ",i=" + verifier.iterationCount();
  }

  /** Returns the server's final message, or empty if the client's proof is wrong. */
  public Optional<String> verifyClientProof(String clientFinalMessage) {
    Matcher matcher = matchMessage(CLIENT_FINAL, clientFinalMessage);
    String authMessage = clientFirstBare + "," + getServerFirstMessage() + "," + matcher.group(1);
    boolean isValid =
        matcher.group(2).equals(encodedHeader)
            && matcher.group(3).equals(nonce)
            && verifier.matchesProof(authMessage, Base64.getDecoder().decode(matcher.group(4)));
    return isValid
        ? Optional.of("v=" + verifier.computeServerSignature(authMessage))
        : Optional.empty();
  }

  private static Matcher matchMessage(Pattern pattern, String message) {
    Matcher matcher = pattern.matcher(message);
    if (!matcher.matches()) {
      throw new LogLakeException(ErrorCode.PROTOCOL_VIOLATION, "Malformed SCRAM message");
    }
    return matcher;
  }
}
