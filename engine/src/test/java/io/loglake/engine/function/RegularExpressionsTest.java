package io.loglake.engine.function;

import static org.assertj.core.api.Assertions.assertThat;

import io.loglake.engine.regex.RegexMatcher;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RegularExpressionsTest {
  @Test
  @Timeout(60)
  void freesAMatcherThatIsNotInUse() throws InterruptedException {
    RegularExpressions expressions = new RegularExpressions();
    WeakReference<RegexMatcher> matcher =
        new WeakReference<>(expressions.getMatcher("a", "x{250}|b", ""));

    while (!matcher.refersTo(null)) {
      System.gc();
      Thread.sleep(10);
    }

    assertThat(expressions.getMatcher("b", "x{250}|b", "").hasMatch()).isTrue();
  }
}
