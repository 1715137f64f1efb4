package io.loglake.server.auth;

import io.loglake.sql.SqlSession;
import io.loglake.sql.UserIdentity;
import java.util.Map;

/** Opens the SQL session of an authenticated user. */
@FunctionalInterface
public interface SessionFactory {
  SqlSession openSession(UserIdentity user, Map<String, String> startupParameters);
}
