package io.loglake.sql.parser;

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

  /** The formats of COPY. */
  enum CopyFormat {
    TEXT,
    CSV,
    BINARY
  }
}
