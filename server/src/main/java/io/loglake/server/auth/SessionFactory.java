package io.loglake.server.auth;

import io.loglake.sql.SqlSession;
import java.util.Map;

/** Opens the SQL session of an authenticated user. */
@FunctionalInterface
public interface SessionFactory {
  SqlSession openSession(String userName, Map<String, String> startupParameters);
}
