package io.loglake.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Inverts the outcome of a test method that is marked {@link ExpectedFailure}. */
public final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext) {
    invertOutcome(
        invocationContext.getExecutable().getAnnotation(ExpectedFailure.class),
        invocation::proceed);
  }

  public static void invertOutcome(ExpectedFailure bug, Executable test) {
    try {
      test.execute();
    } catch (Throwable failure) {
      if (!String.valueOf(failure.getMessage()).contains(bug.message())) {
        throw new AssertionError(
            "The test of known issue %s failed without the message \"%s\""
                .formatted(bug.value(), bug.message()),
            failure);
      }
      throw new TestAbortedException("Known issue " + bug.value() + ": " + failure, failure);
    }
    if (!bug.isRace()) {
      throw new AssertionError(
          "The test of known issue " + bug.value() + " passed: remove @ExpectedFailure");
    }
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext) {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }
}
