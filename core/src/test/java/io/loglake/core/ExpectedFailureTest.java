package io.loglake.core;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.testing.ExpectedFailure;
import io.loglake.testing.ExpectedFailureExtension;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
  @ExpectedFailure(value = "X1", message = "wrong count")
  static void runMarkedTest(Executable body) throws NoSuchMethodException {
    ExpectedFailureExtension.invertOutcome(
        ExpectedFailureTest.class
            .getDeclaredMethod("runMarkedTest", Executable.class)
            .getAnnotation(ExpectedFailure.class),
        body);
  }

  private static Executable failWith(String message) {
    return () -> {
      throw new AssertionError(message);
    };
  }

  @Test
  void acceptsOnlyTheStatedFailure() {
    assertThatThrownBy(() -> runMarkedTest(failWith("a wrong count")))
        .isInstanceOf(TestAbortedException.class);
    assertThatThrownBy(() -> runMarkedTest(failWith("cannot start")))
        .isInstanceOf(AssertionError.class)
        .hasRootCauseMessage("cannot start");
    assertThatThrownBy(() -> runMarkedTest(() -> {})).hasMessageContaining("passed");
  }
}
