package io.loglake.query.plan;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import io.loglake.core.Json;
import io.loglake.core.type.DataType;
import io.loglake.engine.plan.Expression;
import io.loglake.engine.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/**
 * The work of a task.
 *
 * @param plan runs once per shard, or once per hash partition
 * @param combinePlan reduces the outputs of {@code plan}, read from {@link #COMBINE_INPUT_ID}, to
 *     fewer rows of the same types
 * @param rowLimit the number of output rows after which a task may skip its remaining shards
 */
public record Fragment(PlanNode plan, @Nullable PlanNode combinePlan, long rowLimit) {
  public static final int COMBINE_INPUT_ID = -1;

  /** Writes records as arrays without field names, which halves the size and the decoding time. */
  private static final ObjectMapper MAPPER =
      Json.MAPPER
          .copy()
          .setAnnotationIntrospector(
              AnnotationIntrospector.pair(
                  new PositionalRecords(),
                  Json.MAPPER.getSerializationConfig().getAnnotationIntrospector()));

  public byte[] encode() {
    return Json.encode(MAPPER, this);
  }

  public static Fragment decode(byte[] bytes) {
    return Json.decode(MAPPER, bytes, Fragment.class);
  }

  static Fragment of(PlanNode plan) {
    return new Fragment(plan, null, Long.MAX_VALUE);
  }

  static PlanNode createCombineInput(PlanNode plan) {
    return new PlanNode.Input(COMBINE_INPUT_ID, plan.getOutputTypes());
  }

  private static final class PositionalRecords extends NopAnnotationIntrospector {
    private static final long serialVersionUID = 1L;

    @Override
    public JsonFormat.@Nullable Value findFormat(Annotated annotated) {
      // Jackson cannot read a positional record that directly contains its own type.
      if (annotated instanceof AnnotatedMember member
          && member.getDeclaringClass() == DataType.class
          && member.getRawType() == DataType.class) {
        return JsonFormat.Value.forShape(JsonFormat.Shape.OBJECT);
      }
      // The JSON properties of a literal are not its components.
      return annotated instanceof AnnotatedClass
              && annotated.getRawType().isRecord()
              && annotated.getRawType() != Expression.Literal.class
          ? JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY)
          : null;
    }
  }
}
