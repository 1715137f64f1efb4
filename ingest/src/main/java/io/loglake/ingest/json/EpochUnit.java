package io.loglake.ingest.json;

import io.loglake.core.table.TableDefinition;
import java.util.Locale;

/** The unit of numeric timestamps: the table option {@code epoch_unit}. */
public enum EpochUnit {
  S(3),
  MS(0),
  US(-3),
  NS(-6);

  /** 1980-01-01. */
  static final long MIN_MILLIS = 315_532_800_000L;

  /** The last millisecond of 2200. */
  static final long MAX_MILLIS = 7_289_654_399_999L;

  /** One unit is ten to this power of milliseconds. */
  final int millisExponent;

  EpochUnit(int millisExponent) {
    this.millisExponent = millisExponent;
  }

  public static EpochUnit getTableUnit(TableDefinition table) {
    return valueOf(table.options().getOrDefault("epoch_unit", "ms").toUpperCase(Locale.ROOT));
  }

  /** Converts a non-negative count of units, saturating on overflow. */
  long toMillis(long count) {
    return switch (this) {
      case MS -> count;
      case S -> count > MAX_MILLIS ? Long.MAX_VALUE : count * 1000;
      case US -> count / 1000;
      case NS -> count / 1_000_000;
    };
  }
}
