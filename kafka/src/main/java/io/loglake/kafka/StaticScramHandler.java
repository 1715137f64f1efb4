package io.loglake.kafka;

import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.ScramCredentialCallback;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/**
 * Authenticates the {@code user_NAME} options of the listener's own JAAS entry. Kafka's default
 * handler reads credentials from the metadata log, which controllers cannot replicate before they
 * authenticate.
 */
public final class StaticScramHandler implements AuthenticateCallbackHandler {
  private static final String USER_PREFIX = "user_";

  private final Map<String, ScramCredential> credentialsByUser = new HashMap<>();

  @Override
  public void configure(
      Map<String, ?> configuration, String mechanismName, List<AppConfigurationEntry> entries) {
    Map<String, ?> options = entries.getFirst().getOptions();
    ScramMechanism mechanism = ScramMechanism.forMechanismName(mechanismName);
    try {
      ScramFormatter formatter = new ScramFormatter(mechanism);
      options.forEach(
          (key, password) -> {
            if (key.startsWith(USER_PREFIX)) {
              credentialsByUser.put(
                  key.substring(USER_PREFIX.length()),
                  formatter.generateCredential(
                      String.valueOf(password), mechanism.minIterations()));
            }
          });
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  @Override
  public void handle(Callback[] callbacks) {
    String userName = "";
    for (Callback callback : callbacks) {
      if (callback instanceof NameCallback nameCallback) {
        userName = nameCallback.getDefaultName();
      } else if (callback instanceof ScramCredentialCallback credentialCallback) {
        credentialCallback.scramCredential(credentialsByUser.get(userName));
      }
    }
  }

  @Override
  public void close() {}
}
