package io.loglake.server.auth;

import com.google.common.net.InetAddresses;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.RDN;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.config.LdapSettings;
import io.loglake.core.config.NodeSettings;
import io.loglake.core.config.Setting;
import io.loglake.core.config.Settings;
import io.loglake.rpc.TlsChecks;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * The validated {@link LdapSettings}.
 *
 * @param tlsSocketFactory null for an unencrypted connection, which only a loopback host has
 * @param userValueTemplate the value of {@code userAttribute} in a user's name, with {@code {user}}
 * @param groupBase the null DN if groups give no roles
 */
public record LdapOptions(
    LDAPURL url,
    @Nullable SSLSocketFactory tlsSocketFactory,
    String userAttribute,
    String userValueTemplate,
    DN userBase,
    DN groupBase,
    Duration timeout) {
  private static final Pattern URL = Pattern.compile("ldaps?://[^/@,?#\\s:][^/@,?#\\s]*/?");
  private static final Pattern USER_DN =
      Pattern.compile("([A-Za-z][A-Za-z0-9-]*)=([^,+=\\\\{]*\\{user}[^,+=\\\\{]*),([^{]+)");

  /** Returns empty without {@code auth.ldap_url}. Throws {@code INVALID_CONFIGURATION}. */
  public static Optional<LdapOptions> parse(Settings settings) {
    if (!LdapSettings.isEnabled(settings)) {
      return Optional.empty();
    }
    if (!NodeSettings.isTlsEnabled(settings) && !isLoopback(settings.get(NodeSettings.BIND_HOST))) {
      throw createError(
          LdapSettings.URL,
          "clients send directory passwords to the node, so it needs tls.certificate_file or a loopback node.bind_host");
    }
    LDAPURL url = parseUrl(settings.get(LdapSettings.URL));
    Matcher userDn = USER_DN.matcher(settings.get(LdapSettings.USER_DN));
    if (!userDn.matches()) {
      throw createError(
          LdapSettings.USER_DN,
          "expected {user} once, in the first component, as in uid={user},ou=people,dc=example,dc=com");
    }
    String trustFile = settings.get(LdapSettings.TLS_CA_FILE);
    boolean usesTls =
        url.getScheme().equals("ldaps") || !trustFile.isEmpty() || !isLoopback(url.getHost());
    return Optional.of(
        new LdapOptions(
            url,
            usesTls ? createSocketFactory(trustFile) : null,
            userDn.group(1),
            userDn.group(2),
            parseDn(LdapSettings.USER_DN, userDn.group(3)),
            parseDn(LdapSettings.GROUP_BASE, settings.get(LdapSettings.GROUP_BASE)),
            settings.get(LdapSettings.TIMEOUT)));
  }

  boolean usesStartTls() {
    return tlsSocketFactory != null && url.getScheme().equals("ldap");
  }

  String formatUserValue(String userName) {
    return userValueTemplate.replace("{user}", userName);
  }

  /** {@code userName} is an attribute value, which the library escapes. */
  DN createUserDn(String userName) {
    return new DN(new RDN(userAttribute, formatUserValue(userName)), userBase);
  }

  private static boolean isLoopback(String host) {
    return host.equals("localhost")
        || (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress());
  }

  private static LDAPURL parseUrl(String text) {
    if (!URL.matcher(text).matches()) {
      throw createError(
          LdapSettings.URL, "expected ldaps://host[:port] or ldap://host[:port], without a path");
    }
    try {
      return new LDAPURL(text);
    } catch (LDAPException exception) {
      throw createError(LdapSettings.URL, exception.getMessage());
    }
  }

  private static DN parseDn(Setting<String> setting, String text) {
    try {
      return new DN(text);
    } catch (LDAPException exception) {
      throw createError(setting, exception.getMessage());
    }
  }

  private static SSLSocketFactory createSocketFactory(String trustFile) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(
          null, trustFile.isEmpty() ? null : TlsChecks.createTrustManagers(trustFile), null);
      return new HostVerifyingSocketFactory(context.getSocketFactory());
    } catch (GeneralSecurityException | IOException exception) {
      throw createError(LdapSettings.TLS_CA_FILE, exception.getMessage());
    }
  }

  private static LogLakeException createError(Setting<String> setting, @Nullable String reason) {
    return new LogLakeException(
        ErrorCode.INVALID_CONFIGURATION, "Invalid setting %s: %s".formatted(setting.key(), reason));
  }
}
