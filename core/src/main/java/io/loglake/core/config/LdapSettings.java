package io.loglake.core.config;

import java.time.Duration;
import java.util.List;

/** The settings of sign-in through an LDAP directory. */
public final class LdapSettings {
  public static final Setting<String> URL =
      Setting.ofString(
          "auth.ldap_url",
          "",
          "`ldaps://host[:port]`, or `ldap://host[:port]` with StartTLS, of the directory that signs in users without a local password. Empty: none.");
  public static final Setting<String> USER_DN =
      Setting.ofString(
          "auth.ldap_user_dn",
          "",
          "Distinguished name of a user's entry, such as `uid={user},ou=people,dc=example,dc=com`.");
  public static final Setting<String> GROUP_BASE =
      Setting.ofString(
          "auth.ldap_group_base",
          "",
          "Distinguished name of the subtree whose `groupOfNames` entries give their members the roles of the same names. Empty: groups give no roles.");
  public static final Setting<String> TLS_CA_FILE =
      Setting.ofString(
          "auth.ldap_tls_ca_file",
          "",
          "PEM certificates trusted for the directory. Empty: those of the JDK.");
  public static final Setting<Duration> TIMEOUT =
      Setting.ofDuration(
              "auth.ldap_timeout", "5s", "Longest time for which a login waits for the directory.")
          .requireRange("100ms", "50s");
  public static final Setting<Duration> RECHECK_INTERVAL =
      Setting.ofDuration(
              "auth.ldap_recheck_interval",
              "1m",
              "Time between checks of the password and groups of a directory user with an open SQL connection.")
          .requireRange("100ms", "24h");
  public static final List<Setting<?>> SETTINGS =
      List.of(URL, USER_DN, GROUP_BASE, TLS_CA_FILE, TIMEOUT, RECHECK_INTERVAL);

  private LdapSettings() {}

  public static boolean isEnabled(Settings settings) {
    return !settings.get(URL).isEmpty();
  }
}
