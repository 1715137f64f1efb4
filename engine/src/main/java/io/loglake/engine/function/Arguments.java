package io.loglake.engine.function;

import static java.util.Objects.requireNonNull;

import io.loglake.engine.value.Interval;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The boxed arguments of one row. */
final class Arguments {
  private final @Nullable Object[] values;

  Arguments(@Nullable Object[] values) {
    this.values = values;
  }

  int size() {
    return values.length;
  }

  List<@Nullable Object> toList() {
    return Arrays.asList(values.clone());
  }

  @Nullable Object getNullable(int index) {
    return values[index];
  }

  Object getValue(int index) {
    return requireNonNull(values[index]);
  }

  String getText(int index) {
    return (String) getValue(index);
  }

  /** Returns {@code defaultValue} if the call omits the argument. */
  String getText(int index, String defaultValue) {
    return index < values.length ? getText(index) : defaultValue;
  }

  long getLong(int index) {
    return (Long) getValue(index);
  }

  int getInt(int index) {
    return (int) getLong(index);
  }

  int getInt(int index, int defaultValue) {
    return index < values.length ? getInt(index) : defaultValue;
  }

  double getDouble(int index) {
    return (Double) getValue(index);
  }

  BigDecimal getNumeric(int index) {
    return (BigDecimal) getValue(index);
  }

  Interval getInterval(int index) {
    return (Interval) getValue(index);
  }

  byte[] getBytes(int index) {
    return (byte[]) getValue(index);
  }

  List<?> getList(int index) {
    return (List<?>) getValue(index);
  }

  Map<?, ?> getMap(int index) {
    return (Map<?, ?>) getValue(index);
  }
}
