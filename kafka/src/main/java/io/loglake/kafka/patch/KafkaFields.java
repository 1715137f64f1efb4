package io.loglake.kafka.patch;

import java.lang.reflect.Field;

/** Accesses the fields for which the bundled Kafka has no accessor. */
final class KafkaFields {
  private KafkaFields() {}

  static Object readField(Class<?> declaringClass, Object target, String name) {
    try {
      return openField(declaringClass, name).get(target);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Unsupported Kafka version", exception);
    }
  }

  static void writeField(Object target, String name, Object value) {
    writeField(target.getClass(), target, name, value);
  }

  static void writeField(Class<?> declaringClass, Object target, String name, Object value) {
    try {
      openField(declaringClass, name).set(target, value);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Unsupported Kafka version", exception);
    }
  }

  private static Field openField(Class<?> declaringClass, String name) throws NoSuchFieldException {
    Field field = declaringClass.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
