package io.loglake.sql.parser;

import java.nio.charset.Charset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that the wire protocol executes, because it acts on portals or sends COPY data. */
public sealed interface PortalCommand {
  /** DECLARE CURSOR. A holdable cursor outlives the commit of its transaction. */
  record DeclareCursor(String name, boolean isHoldable) implements PortalCommand {}

  /** FETCH, or MOVE if {@code discardsRows}. */
  record FetchRows(String name, long rowCount, boolean discardsRows) implements PortalCommand {}

  /**
   * COPY TO STDOUT. {@code quotedColumns} is the option FORCE_QUOTE; null stands for all columns.
   */
  record CopyOut(
      CopyFormat format,
      char delimiter,
      String nullText,
      boolean hasHeader,
      char quote,
      char escape,
      @Nullable List<String> quotedColumns)
      implements PortalCommand {}

  /**
   * COPY FROM STDIN. A null list of columns stands for all.
   *
   * @param defaultText the option DEFAULT: a further spelling of NULL, which is every column's
   *     default
   * @param matchesHeader the option HEADER MATCH
   * @param notNullColumns the option FORCE_NOT_NULL
   * @param nullColumns the option FORCE_NULL
   */
  record CopyIn(
      CopyFormat format,
      char delimiter,
      String nullText,
      @Nullable String defaultText,
      boolean hasHeader,
      boolean matchesHeader,
      char quote,
      char escape,
      Charset charset,
      @Nullable List<String> notNullColumns,
      @Nullable List<String> nullColumns)
      implements PortalCommand {}

  /** The formats of COPY. */
  enum CopyFormat {
    TEXT,
    CSV,
    BINARY
  }
}
