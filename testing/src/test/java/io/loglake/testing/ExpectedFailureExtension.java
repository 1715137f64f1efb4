package io.loglake.testing;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Inverts the outcome of a test method that is marked {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext) {
    ExpectedFailure bug = invocationContext.getExecutable().getAnnotation(ExpectedFailure.class);
    try {
      invocation.proceed();
    } catch (Throwable failure) {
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
