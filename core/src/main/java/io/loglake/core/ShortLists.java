package io.loglake.core;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Operations on random-access lists without null elements, for code that runs in every task. For a
 * few elements, building a stream pipeline costs several times as much as the loop.
 */
public final class ShortLists {
  private ShortLists() {}

  /** Returns an immutable list. {@code mapper} must not return null. */
  @SuppressWarnings("unchecked")
  public static <T, R> List<R> mapList(List<T> list, Function<? super T, ? extends R> mapper) {
    Object[] results = new Object[list.size()];
    for (int index = 0; index < results.length; index++) {
      results[index] = mapper.apply(list.get(index));
    }
    return (List<R>) List.of(results);
  }

  public static <T> List<T> concatLists(List<? extends T> first, List<? extends T> second) {
    List<T> results = new ArrayList<>(first);
    results.addAll(second);
    return List.copyOf(results);
  }

  public static <T> boolean anyMatch(List<T> list, Predicate<? super T> predicate) {
    return containsResult(list, predicate, true);
  }

  public static <T> boolean allMatch(List<T> list, Predicate<? super T> predicate) {
    return !containsResult(list, predicate, false);
  }

  public static <T> long sumLongs(List<T> list, ToLongFunction<? super T> mapper) {
    long sum = 0;
    for (int index = 0, size = list.size(); index < size; index++) {
      sum += mapper.applyAsLong(list.get(index));
    }
    return sum;
  }

  private static <T> boolean containsResult(
      List<T> list, Predicate<? super T> predicate, boolean result) {
    for (int index = 0, size = list.size(); index < size; index++) {
      if (predicate.test(list.get(index)) == result) {
        return true;
      }
    }
    return false;
  }
}
