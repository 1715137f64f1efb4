package io.loglake.engine.aggregate;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** A restriction on the chains of a funnel. None depends on the order of rows with equal times. */
public enum FunnelMode {
  /** A row counts for at most one step. */
  STRICT_ONCE,
  /** Each step has a later time than the previous one. */
  STRICT_INCREASE,
  /** Each row strictly between the times of two consecutive steps repeats a completed step. */
  STRICT_ORDER;

  /** Parses names that commas separate. The name {@code default} adds no restriction. */
  public static Set<FunnelMode> parseModes(String names) {
    Set<FunnelMode> modes = EnumSet.noneOf(FunnelMode.class);
    for (String name : names.split(",", -1)) {
      switch (name.strip().toLowerCase(Locale.ROOT)) {
        case "default" -> {}
        case "strict_once" -> modes.add(STRICT_ONCE);
        case "strict_increase" -> modes.add(STRICT_INCREASE);
        case "strict_order" -> modes.add(STRICT_ORDER);
        default ->
            throw new LogLakeException(
                ErrorCode.INVALID_PARAMETER_VALUE,
                "A funnel mode must be default, strict_once, strict_increase or strict_order: mode="
                    + name);
      }
    }
    return modes;
  }
}
