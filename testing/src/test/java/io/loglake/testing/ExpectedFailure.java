package io.loglake.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the right behavior and fails because of an open bug. The test runs, and
 * its failure is reported as skipped. A test that passes fails, so that the mark is removed, and so
 * does one that fails for another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The bug's id in the README's known issues. */
  String value();

  /** Text that the failure's message has only if the bug caused it. */
  String message();

  /** Whether the bug shows only in some runs, in which case the test may also pass. */
  boolean isRace() default false;
}
