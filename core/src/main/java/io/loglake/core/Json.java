package io.loglake.core;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

/** JSON encoding of records for RPC messages and metadata. Unknown fields are ignored. */
public final class Json {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          // Only components are properties; other "get" and "is" methods of a record are not.
          .visibility(PropertyAccessor.GETTER, JsonAutoDetect.Visibility.NONE)
          .visibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
          .visibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .annotationIntrospector(new SealedTypeIntrospector())
          .build();

  private Json() {}

  /** Takes the subtypes of a sealed type from its {@code permits} clause. */
  private static final class SealedTypeIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1L;

    @Override
    public List<NamedType> findSubtypes(Annotated annotated) {
      return annotated instanceof AnnotatedClass && annotated.getRawType().isSealed()
          ? Arrays.stream(annotated.getRawType().getPermittedSubclasses())
              .map(NamedType::new)
              .toList()
          : super.findSubtypes(annotated);
    }
  }

  public static byte[] encode(Object value) {
    return encode(MAPPER, value);
  }

  public static byte[] encode(ObjectMapper mapper, Object value) {
    try {
      return mapper.writeValueAsBytes(value);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    return decode(MAPPER, bytes, type);
  }

  public static <T> T decode(ObjectMapper mapper, byte[] bytes, Class<T> type) {
    try {
      return mapper.readValue(bytes, type);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
