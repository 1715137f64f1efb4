package io.loglake.server.auth;

import io.loglake.core.security.ScramVerifier;
import io.loglake.sql.UserIdentity;

/** A user and its password verifier, from one version of the account. */
public record Credential(UserIdentity user, ScramVerifier verifier) {}
