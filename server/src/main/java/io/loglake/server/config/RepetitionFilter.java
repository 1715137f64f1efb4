package io.loglake.server.config;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Limits how often one log statement appears in a minute, because an outage repeats the same
 * failure for every file and shard. Debug events are not limited.
 */
final class RepetitionFilter extends Filter<ILoggingEvent> {
  private static final int MAX_EVENTS_PER_MINUTE = 20;

  private final Multiset<Statement> counts = HashMultiset.create();
  private long minute;

  private record Statement(String loggerName, String format) {}

  @Override
  public FilterReply decide(ILoggingEvent event) {
    if (!event.getLevel().isGreaterOrEqual(Level.INFO)) {
      return FilterReply.NEUTRAL;
    }
    int count = countEvent(event);
    if (count == MAX_EVENTS_PER_MINUTE + 1) {
      LoggerFactory.getLogger(RepetitionFilter.class)
          .warn(
              "Omitting a repeated message for the rest of this minute: logger={}, format={}",
              event.getLoggerName(),
              event.getMessage());
    }
    return count > MAX_EVENTS_PER_MINUTE ? FilterReply.DENY : FilterReply.NEUTRAL;
  }

  private synchronized int countEvent(ILoggingEvent event) {
    long eventMinute = TimeUnit.MILLISECONDS.toMinutes(event.getTimeStamp());
    if (eventMinute != minute) {
      minute = eventMinute;
      counts.clear();
    }
    return counts.add(new Statement(event.getLoggerName(), event.getMessage()), 1) + 1;
  }
}
