package io.loglake.engine;

import io.loglake.engine.plan.Expression;

/** Compiles expressions to evaluators. */
public final class ExpressionCompiler {
  private ExpressionCompiler() {}

  public static Evaluator compile(Expression expression) {
    throw new UnsupportedOperationException();
  }

  public static Expression foldConstants(Expression expression) {
    throw new UnsupportedOperationException();
  }
}
