package io.loglake.bench.oracle;

import io.loglake.workload.EventGenerator;
import io.loglake.workload.Session;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * One of {@code count} disjoint sets of users. Bots and NULL, which counts as one user, are hot.
 * Sessions are numbered from {@code firstSessionIndex}.
 */
record UserSubset(
    EventGenerator generator,
    long firstSessionIndex,
    long endSessionIndex,
    boolean isHot,
    int index,
    int count) {
  /** Passes the ascending session numbers of each user to {@code consumer}. */
  void forEachUser(Consumer<IntArrayList> consumer) {
    LongArrayList hashedSessions = new LongArrayList();
    int sessionCount = Math.toIntExact(endSessionIndex - firstSessionIndex);
    for (int number = 0; number < sessionCount; number++) {
      Session session = openSession(number);
      long userHash = HashCommon.mix(session.getUserId()) >>> 33;
      if (userHash * count >>> 31 == index
          && (session.isBot() || session.getUserId() == Session.NULL) == isHot) {
        hashedSessions.add(userHash << 32 | number);
      }
    }
    Arrays.sort(hashedSessions.elements(), 0, hashedSessions.size());
    IntArrayList sessions = new IntArrayList();
    for (int position = 0; position < hashedSessions.size(); ) {
      sessions.clear();
      for (long userHash = hashedSessions.getLong(position) >>> 32;
          position < hashedSessions.size() && hashedSessions.getLong(position) >>> 32 == userHash;
          position++) {
        sessions.add((int) hashedSessions.getLong(position));
      }
      // Different users may have the same hash.
      splitSessions(sessions, Session::getUserId, consumer);
    }
  }

  /** Passes the sessions of each distinct key to {@code consumer}. */
  void splitSessions(
      IntArrayList sessions, ToLongFunction<Session> getKey, Consumer<IntArrayList> consumer) {
    long firstKey = getKey.applyAsLong(openSession(sessions.getInt(0)));
    int sameKeyCount = 1;
    while (sameKeyCount < sessions.size()
        && getKey.applyAsLong(openSession(sessions.getInt(sameKeyCount))) == firstKey) {
      sameKeyCount++;
    }
    if (sameKeyCount == sessions.size()) {
      consumer.accept(sessions);
      return;
    }
    Map<Long, IntArrayList> sessionsByKey = new HashMap<>();
    sessions.forEach(
        number ->
            sessionsByKey
                .computeIfAbsent(getKey.applyAsLong(openSession(number)), _ -> new IntArrayList())
                .add(number));
    sessionsByKey.values().forEach(consumer);
  }

  Session openSession(int number) {
    return generator.openSession(firstSessionIndex + number);
  }
}
