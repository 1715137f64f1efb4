package io.loglake.engine.function;

import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@code set_config}, which changes a parameter of the session that reads the statement's result.
 */
public final class ParameterFunctions {
  /** Bound on the thread that reads the result of a statement. */
  public static final ScopedValue<Setter> SETTER = ScopedValue.newInstance();

  private ParameterFunctions() {}

  /** Changes the parameters of one session. */
  @FunctionalInterface
  public interface Setter {
    /** Resets the parameter if {@code value} is null. Returns the new value. */
    String setParameter(String name, @Nullable String value, boolean isLocal);
  }

  static void register(ScalarRegistry registry) {
    registry.add(
        "set_config(text, text, boolean) text",
        call -> Kernels.mapRows(call, true, ParameterFunctions::setParameter));
  }

  private static String setParameter(Arguments row) {
    if (!SETTER.isBound()) {
      throw new LogLakeException(
          ErrorCode.FEATURE_NOT_SUPPORTED,
          "set_config cannot be applied to the rows of a stored table");
    }
    if (row.getNullable(0) == null) {
      throw new LogLakeException(
          ErrorCode.INVALID_PARAMETER_VALUE, "set_config requires a parameter name");
    }
    return SETTER
        .get()
        .setParameter(
            row.getText(0).toLowerCase(Locale.ROOT),
            (String) row.getNullable(1),
            Objects.equals(row.getNullable(2), 1L));
  }
}
