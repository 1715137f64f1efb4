package io.loglake.sql;

import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Stores the users that an LDAP directory has authenticated, with the roles of their groups. */
public final class LdapAccounts {
  private LdapAccounts() {}

  /** A directory ignores case, so all spellings of {@code loginName} share one account. */
  public static String normalizeName(String loginName) {
    return loginName.toLowerCase(Locale.ROOT);
  }

  /** Returns whether {@code name} is a valid name of a directory user's account. */
  public static boolean isValidName(String name) {
    return !name.isEmpty()
        && name.equals(normalizeName(name))
        && UserDirectory.isWellFormedName(name)
        && !name.equals(UserDirectory.ADMIN_NAME)
        && !UserDirectory.isReservedName(name);
  }

  /**
   * Replaces the memberships that the groups of the account {@code name} give. Commits only a
   * change. Returns empty if a role or a local user has the name, or if the account is absent and
   * {@code createsAccount} is false. Blocks.
   */
  public static Optional<UserIdentity> synchronizeAccount(
      Catalog catalog, String name, Set<String> groupNames, boolean createsAccount) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      CatalogReader reader = CatalogReader.of(snapshot);
      if (UserDirectory.findStoredAccount(reader, name).orElse(null) instanceof UserAccount stored
          && stored.equals(applyGroups(reader, stored, groupNames))) {
        return findIdentity(stored);
      }
    }
    catalog.changeDefinitions(
        batch -> {
          Optional<UserAccount> stored = UserDirectory.findStoredAccount(batch, name);
          if (stored.isEmpty() && !createsAccount) {
            return;
          }
          UserAccount account =
              stored.orElseGet(() -> UserDirectory.createAccount(name).withLdapRoleNames(Set.of()));
          UserDirectory.putAccount(
              batch, applyGroups(CatalogReader.of(batch), account, groupNames), stored.isEmpty());
        });
    return UserAccount.findLatestUser(catalog, name).flatMap(LdapAccounts::findIdentity);
  }

  private static Optional<UserIdentity> findIdentity(UserAccount account) {
    return account.isLdapUser() ? Optional.of(account.getIdentity()) : Optional.empty();
  }

  private static UserAccount applyGroups(
      CatalogReader catalog, UserAccount account, Set<String> groupNames) {
    return account.isLdapUser()
        ? account.withLdapRoleNames(
            groupNames.stream()
                .map(
                    name ->
                        findRole(catalog, name).or(() -> findRole(catalog, normalizeName(name))))
                .flatMap(Optional::stream)
                .map(UserAccount::name)
                .collect(Collectors.toSet()))
        : account;
  }

  /** Finds only a role of CREATE ROLE, so that no group gives a user's or a built-in privilege. */
  private static Optional<UserAccount> findRole(CatalogReader catalog, String name) {
    return UserDirectory.findStoredAccount(catalog, name).filter(role -> !role.canLogIn());
  }
}
