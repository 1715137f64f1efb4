package io.loglake.engine.value;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.primitives.Primitives;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Encodes plans and task messages for nodes of the same version: the components of a record in
 * order, without names. Supports records, sealed interfaces of records, enums, lists and sets
 * without null elements, strings, {@code boolean}, {@code int}, {@code long}, {@code double}, and
 * boxed SQL values that are declared as {@code Object}. Thread-safe.
 */
public final class RecordCodec {
  private static final int FORMAT_VERSION = 1;

  private static final ClassValue<Codec> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec computeValue(Class<?> type) {
          return createCodec(Primitives.wrap(type));
        }
      };

  /** {@code types} has the distinct data types of the message so far. Each is encoded once. */
  private record Output(ByteWriter bytes, List<Object> types) {}

  private record Input(ByteReader bytes, List<Object> types) {}

  private record Codec(BiConsumer<Output, Object> writer, Function<Input, Object> reader) {}

  private RecordCodec() {}

  /** Encodes {@code value} for a {@link #decode} with its own class. */
  public static byte[] encode(Object value) {
    Output output = new Output(new ByteWriter(), new ArrayList<>());
    output.bytes.writeByte(FORMAT_VERSION);
    CODECS.get(value.getClass()).writer.accept(output, value);
    return output.bytes.toByteArray();
  }

  public static <T> T decode(byte[] bytes, Class<T> type) {
    Input input = new Input(new ByteReader(ByteBuffer.wrap(bytes)), new ArrayList<>());
    int version = input.bytes.readByte();
    if (version != FORMAT_VERSION) {
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION,
          "Unsupported record encoding: version=%d, supportedVersion=%d"
              .formatted(version, FORMAT_VERSION));
    }
    return type.cast(CODECS.get(type).reader.apply(input));
  }

  private static Codec findCodec(Type type) {
    if (type instanceof Class<?> plainType) {
      return CODECS.get(plainType);
    }
    if (type instanceof ParameterizedType generic
        && (generic.getRawType() == List.class || generic.getRawType() == Set.class)) {
      return createCollectionCodec(
          findCodec(generic.getActualTypeArguments()[0]), generic.getRawType() == Set.class);
    }
    throw new IllegalArgumentException("Type has no binary encoding: type=" + type);
  }

  private static Codec createCodec(Class<?> type) {
    if (type == Long.class) {
      return new Codec(
          (output, value) -> output.bytes.writeSignedVarLong((Long) value),
          input -> input.bytes.readSignedVarLong());
    } else if (type == Integer.class) {
      return new Codec(
          (output, value) -> output.bytes.writeSignedVarLong((Integer) value),
          input -> (int) input.bytes.readSignedVarLong());
    } else if (type == Boolean.class) {
      return new Codec(
          (output, value) -> output.bytes.writeByte((Boolean) value ? 1 : 0),
          input -> input.bytes.readByte() != 0);
    } else if (type == Double.class) {
      return new Codec(
          (output, value) -> output.bytes.writeLong(Double.doubleToRawLongBits((Double) value)),
          input -> Double.longBitsToDouble(input.bytes.readLong()));
    } else if (type == String.class) {
      return new Codec(
          (output, value) ->
              output.bytes.writeByteArray(((String) value).getBytes(StandardCharsets.UTF_8)),
          input -> new String(input.bytes.readByteArray(), StandardCharsets.UTF_8));
    } else if (type == Object.class) {
      return new Codec(
          (output, value) -> BatchCodec.writeObject(output.bytes, value),
          input -> requireNonNull(BatchCodec.readObject(input.bytes)));
    } else if (type.isEnum()) {
      Object[] constants = type.getEnumConstants();
      return new Codec(
          (output, value) -> output.bytes.writeVarLong(((Enum<?>) value).ordinal()),
          input -> constants[input.bytes.readVarInt()]);
    } else if (type.isSealed()) {
      return createSealedCodec(List.of(type.getPermittedSubclasses()));
    } else if (type.isRecord()) {
      // The components are resolved at first use, because a record may contain its own type.
      Supplier<Components> components = Suppliers.memoize(() -> new Components(type));
      Codec codec =
          new Codec(
              (output, value) -> components.get().writeRecord(output, value),
              input -> components.get().readRecord(input));
      return type == DataType.class ? createDataTypeCodec(codec) : codec;
    }
    throw new IllegalArgumentException("Type has no binary encoding: type=" + type);
  }

  private static Codec createCollectionCodec(Codec elementCodec, boolean isSet) {
    return new Codec(
        (output, value) -> {
          output.bytes.writeVarLong(((Collection<?>) value).size());
          for (Object element : (Collection<?>) value) {
            elementCodec.writer.accept(output, element);
          }
        },
        input -> {
          Object[] elements = new Object[input.bytes.readVarInt()];
          for (int index = 0; index < elements.length; index++) {
            elements[index] = elementCodec.reader.apply(input);
          }
          return isSet ? Set.of(elements) : List.of(elements);
        });
  }

  private static Codec createSealedCodec(List<Class<?>> subtypes) {
    Codec[] codecs = subtypes.stream().map(CODECS::get).toArray(Codec[]::new);
    return new Codec(
        (output, value) -> {
          int index = subtypes.indexOf(value.getClass());
          output.bytes.writeVarLong(index);
          codecs[index].writer.accept(output, value);
        },
        input -> codecs[input.bytes.readVarInt()].reader.apply(input));
  }

  /** Writes 0 and a new type, or one more than the index of an earlier one. */
  private static Codec createDataTypeCodec(Codec recordCodec) {
    return new Codec(
        (output, value) -> {
          int index = output.types.indexOf(value);
          output.bytes.writeVarLong(index + 1L);
          if (index < 0) {
            recordCodec.writer.accept(output, value);
            output.types.add(value);
          }
        },
        input -> {
          int index = input.bytes.readVarInt() - 1;
          if (index >= 0) {
            return input.types.get(index);
          }
          input.types.add(recordCodec.reader.apply(input));
          return input.types.getLast();
        });
  }

  /** Encodes a record as a bit mask of its null components, followed by the others. */
  private static final class Components {
    private final Constructor<?> constructor;
    private final Method[] accessors;
    private final Codec[] codecs;

    Components(Class<?> type) {
      List<RecordComponent> components = Arrays.asList(type.getRecordComponents());
      try {
        constructor =
            type.getDeclaredConstructor(
                components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
      } catch (NoSuchMethodException failure) {
        throw convertFailure(failure);
      }
      constructor.setAccessible(true);
      accessors = components.stream().map(RecordComponent::getAccessor).toArray(Method[]::new);
      AccessibleObject.setAccessible(accessors, true);
      codecs =
          components.stream()
              .map(component -> findCodec(component.getGenericType()))
              .toArray(Codec[]::new);
    }

    void writeRecord(Output output, Object value) {
      @Nullable Object[] values = new Object[codecs.length];
      long nullBits = 0;
      for (int index = 0; index < values.length; index++) {
        try {
          values[index] = accessors[index].invoke(value);
        } catch (ReflectiveOperationException failure) {
          throw convertFailure(failure);
        }
        nullBits |= values[index] == null ? 1L << index : 0;
      }
      output.bytes.writeVarLong(nullBits);
      for (int index = 0; index < values.length; index++) {
        Object component = values[index];
        if (component != null) {
          codecs[index].writer.accept(output, component);
        }
      }
    }

    Object readRecord(Input input) {
      @Nullable Object[] values = new Object[codecs.length];
      long nullBits = input.bytes.readVarLong();
      for (int index = 0; index < values.length; index++) {
        if ((nullBits >>> index & 1) == 0) {
          values[index] = codecs[index].reader.apply(input);
        }
      }
      try {
        return constructor.newInstance(values);
      } catch (ReflectiveOperationException failure) {
        throw convertFailure(failure);
      }
    }

    private static RuntimeException convertFailure(ReflectiveOperationException failure) {
      Throwables.throwIfUnchecked(requireNonNullElse(failure.getCause(), failure));
      return new IllegalStateException(failure);
    }
  }
}
