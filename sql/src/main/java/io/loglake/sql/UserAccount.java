package io.loglake.sql;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Sets;
import io.loglake.catalog.Catalog;
import io.loglake.catalog.CatalogSnapshot;
import io.loglake.core.ErrorCode;
import io.loglake.core.Json;
import io.loglake.core.LogLakeException;
import io.loglake.sql.binder.RelationId;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A user or a role, stored as JSON in the catalog property {@code user/<name>}.
 *
 * @param scramVerifier PostgreSQL's form, {@code
 *     SCRAM-SHA-256$iterations:salt$storedKey:serverKey}; empty for a role or an LDAP user
 * @param maxConcurrentQueries the limit on each query node, or 0 for none
 * @param timeLimitMillis the ceiling of {@code statement_timeout}, or 0 for none
 * @param memoryLimitBytes the heap of one query on one node, or 0 for {@code query.max_memory}
 * @param userId random and fixed at CREATE USER, or 0 if the stored record has none
 * @param grants a stored record without them is that of a member of {@link #READ_ALL_DATA}
 * @param roleNames the roles of which this user or role is a direct member
 * @param ldapRoleNames those of {@code roleNames} that only an LDAP group gives; null unless the
 *     user signs in through LDAP
 */
public record UserAccount(
    int formatVersion,
    String name,
    String scramVerifier,
    boolean isAdmin,
    int maxConcurrentQueries,
    long timeLimitMillis,
    long memoryLimitBytes,
    long userId,
    Grants grants,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<WriteGrant> writeGrants,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<SchemaGrant> schemaGrants,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> roleNames,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Set<String> ldapRoleNames) {
  /**
   * Version 1 had no grants. A node of that version must refuse a user whose grants it would
   * ignore.
   */
  public static final int FORMAT_VERSION = 2;

  public static final String KEY_PREFIX = "user/";

  /** The built-in role whose members read every table, view and schema. */
  static final String READ_ALL_DATA = "pg_read_all_data";

  /** Keyed by identity: an entry lasts until the catalog replaces its property. */
  private static final Map<String, UserAccount> DECODED_ACCOUNTS =
      new MapMaker().weakKeys().makeMap();

  public UserAccount {
    schemaGrants = Objects.requireNonNullElse(schemaGrants, Set.of());
    roleNames = Objects.requireNonNullElse(roleNames, Set.of());
    writeGrants = Objects.requireNonNullElse(writeGrants, Set.of());
    if (grants == null) {
      grants = Grants.NONE;
      roleNames = Sets.union(roleNames, Set.of(READ_ALL_DATA)).immutableCopy();
    }
  }

  /** Returns an account without a password, limits or grants. */
  static UserAccount createEmpty(String name, long userId, boolean isAdmin) {
    return new UserAccount(
        FORMAT_VERSION,
        name,
        "",
        isAdmin,
        0,
        0,
        0,
        userId,
        Grants.NONE,
        Set.of(),
        Set.of(),
        Set.of(),
        null);
  }

  /** Returns the user from the catalog's local replica. */
  static Optional<UserAccount> findUser(Catalog catalog, String name) {
    return Optional.ofNullable(catalog.getProperties(KEY_PREFIX + name).get(KEY_PREFIX + name))
        .map(property -> decode(property.value()));
  }

  /** Reflects every acknowledged change. Blocks; throws {@code UNAVAILABLE} without a quorum. */
  public static Optional<UserAccount> findLatestUser(Catalog catalog, String name) {
    try (CatalogSnapshot snapshot = catalog.openLatestSnapshot()) {
      return Optional.ofNullable(snapshot.getProperties(KEY_PREFIX + name).get(KEY_PREFIX + name))
          .map(property -> decode(property.value()));
    }
  }

  /** Parses a property value and rejects an unknown format version. */
  public static UserAccount decode(String json) {
    UserAccount account =
        DECODED_ACCOUNTS.computeIfAbsent(
            json, _ -> Json.decode(json.getBytes(StandardCharsets.UTF_8), UserAccount.class));
    if (account.formatVersion < 1 || account.formatVersion > FORMAT_VERSION) {
      throw new LogLakeException(
          ErrorCode.DATA_CORRUPTED,
          "Unsupported user record: formatVersion=" + account.formatVersion);
    }
    return account;
  }

  public UserIdentity getIdentity() {
    return new UserIdentity(name, userId);
  }

  boolean canLogIn() {
    return isAdmin || !scramVerifier.isEmpty() || isLdapUser();
  }

  @JsonIgnore
  public boolean isLdapUser() {
    return ldapRoleNames != null;
  }

  /**
   * Replaces the memberships that LDAP groups give, and keeps those of GRANT. With null, the user
   * no longer signs in through LDAP.
   */
  UserAccount withLdapRoleNames(@Nullable Set<String> groupRoleNames) {
    Set<String> grantedNames =
        Sets.difference(roleNames, Objects.requireNonNullElse(ldapRoleNames, Set.of()));
    return withMemberships(
        Sets.union(grantedNames, Objects.requireNonNullElse(groupRoleNames, Set.of())),
        groupRoleNames == null ? null : Sets.difference(groupRoleNames, grantedNames));
  }

  UserAccount withGrants(Grants newGrants) {
    return withPrivileges(newGrants, writeGrants, schemaGrants, roleNames, ldapRoleNames);
  }

  UserAccount withWriteGrants(Set<WriteGrant> newGrants) {
    return withPrivileges(grants, newGrants, schemaGrants, roleNames, ldapRoleNames);
  }

  UserAccount withSchemaGrants(Set<SchemaGrant> newGrants) {
    return withPrivileges(grants, writeGrants, newGrants, roleNames, ldapRoleNames);
  }

  UserAccount withoutGrantsOn(RelationId relation) {
    return withGrants(
            Grants.of(
                Sets.difference(grants.listRelations(), Set.of(relation)),
                Sets.filter(grants.columns(), grant -> !grant.relation().equals(relation))))
        .withWriteGrants(
            Sets.filter(
                writeGrants, grant -> !RelationId.ofTable(grant.tableId()).equals(relation)));
  }

  UserAccount withMembership(String roleName, boolean isMember) {
    Set<String> changed = Set.of(roleName);
    return withMemberships(
        isMember ? Sets.union(roleNames, changed) : Sets.difference(roleNames, changed),
        ldapRoleNames == null ? null : Sets.difference(ldapRoleNames, changed));
  }

  private UserAccount withMemberships(
      Set<String> newRoleNames, @Nullable Set<String> newLdapRoleNames) {
    return withPrivileges(
        grants,
        writeGrants,
        schemaGrants,
        new TreeSet<>(newRoleNames),
        newLdapRoleNames == null ? null : new TreeSet<>(newLdapRoleNames));
  }

  private UserAccount withPrivileges(
      Grants newGrants,
      Set<WriteGrant> newWriteGrants,
      Set<SchemaGrant> newSchemaGrants,
      Set<String> newRoleNames,
      @Nullable Set<String> newLdapRoleNames) {
    return new UserAccount(
        FORMAT_VERSION,
        name,
        scramVerifier,
        isAdmin,
        maxConcurrentQueries,
        timeLimitMillis,
        memoryLimitBytes,
        userId,
        newGrants,
        newWriteGrants,
        newSchemaGrants,
        newRoleNames,
        newLdapRoleNames);
  }

  Duration limitTimeout(Duration timeout) {
    return timeLimitMillis > 0 && timeLimitMillis < timeout.toMillis()
        ? Duration.ofMillis(timeLimitMillis)
        : timeout;
  }

  long getMaxMemoryBytes() {
    return memoryLimitBytes > 0 ? memoryLimitBytes : Long.MAX_VALUE;
  }

  public String encode() {
    return new String(Json.encode(this), StandardCharsets.UTF_8);
  }

  /** Omits the verifier. */
  @Override
  public String toString() {
    return "UserAccount[" + name + "]";
  }
}
