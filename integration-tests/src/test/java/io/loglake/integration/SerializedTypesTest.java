package io.loglake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaCall;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.loglake.core.cluster.ClusterVersion;
import io.loglake.rpc.RpcMethod;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Compares the RPC methods, format version constants and serialized types with the list of the
 * latest cluster version. A type counts as serialized if a node's code passes its class literal to
 * a decoder, or if a serialized type contains it.
 */
class SerializedTypesTest {
  /** Code that reads no message and no stored form of a cluster. */
  private static final Pattern IGNORED_CLASS =
      Pattern.compile(
          "io\\.loglake\\.(bench|cli|workload|iceberg|server\\.local|sql\\.binder)\\..*");

  private final SortedSet<String> lines = new TreeSet<>();
  private final Set<Class<?>> visitedTypes = new HashSet<>();

  @Test
  void matchTheLatestClusterVersion() throws Exception {
    for (JavaClass javaClass :
        new ClassFileImporter()
            .withImportOption(location -> !location.contains("-tests.jar"))
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.loglake")) {
      if (!IGNORED_CLASS.matcher(javaClass.getName()).matches()) {
        addClass(javaClass);
      }
    }
    String fileName = "cluster-version-%d.txt".formatted(ClusterVersion.getLatest());
    Path expectedFile = Path.of("src", "test", "resources", fileName);
    if (Boolean.getBoolean("updateSerializedTypes")) {
      Files.write(expectedFile, lines);
    }

    assertThat(expectedFile)
        .as(
            "Gate the change by a new cluster version if %s is released, then run this test with -DupdateSerializedTypes=true; see docs/internals/cluster-versions.md",
            fileName)
        .hasContent(String.join("\n", lines));
  }

  private void addClass(JavaClass javaClass) throws IllegalAccessException {
    for (var literal : javaClass.getReferencedClassObjects()) {
      JavaClass type = literal.getValue().getBaseComponentType();
      if (type.getName().startsWith("io.loglake.") && callsDecoder(literal.getOwner())) {
        addType(type.reflect());
      }
    }
    for (JavaField field : javaClass.getFields()) {
      if (!field.getModifiers().contains(JavaModifier.STATIC)) {
        continue;
      }
      if (field.getRawType().isEquivalentTo(RpcMethod.class)) {
        lines.add("method " + ((RpcMethod) readConstant(field)).name());
      } else if (field.getName().endsWith("FORMAT_VERSION")) {
        lines.add(
            "constant %s.%s = %s"
                .formatted(javaClass.getSimpleName(), field.getName(), readConstant(field)));
      }
    }
  }

  /** A decoder is any method of LogLake or Jackson that takes a class. */
  private static boolean callsDecoder(JavaCodeUnit method) {
    return method.getCallsFromSelf().stream()
        .map(JavaCall::getTarget)
        .filter(
            target -> target.getOwner().getName().matches("(io\\.loglake|com\\.fasterxml)\\..*"))
        .flatMap(target -> target.getRawParameterTypes().stream())
        .anyMatch(type -> type.isEquivalentTo(Class.class));
  }

  private static Object readConstant(JavaField field) throws IllegalAccessException {
    Field reflected = field.reflect();
    reflected.setAccessible(true);
    return reflected.get(null);
  }

  /** Keeps the order of components, subtypes and constants, on which RecordCodec depends. */
  private void addType(Type genericType) {
    if (genericType instanceof ParameterizedType parameterized) {
      addType(parameterized.getRawType());
      List.of(parameterized.getActualTypeArguments()).forEach(this::addType);
    }
    if (!(genericType instanceof Class<?> type) || !visitedTypes.add(type)) {
      return;
    }
    if (type.isArray()) {
      addType(type.getComponentType());
    } else if (type.isEnum()) {
      addLine("enum", type, type.getEnumConstants(), constant -> ((Enum<?>) constant).name());
    } else if (type.isRecord()) {
      addLine("record", type, type.getRecordComponents(), this::addComponent);
    } else if (type.isSealed() && type.getName().startsWith("io.loglake.")) {
      addLine("sealed", type, type.getPermittedSubclasses(), Class::getSimpleName);
      List.of(type.getPermittedSubclasses()).forEach(this::addType);
    }
  }

  private String addComponent(RecordComponent component) {
    addType(component.getGenericType());
    return formatType(component.getGenericType()) + " " + component.getName();
  }

  private <T> void addLine(String kind, Class<?> type, T[] parts, Function<T, String> formatter) {
    lines.add(
        "%s %s(%s)"
            .formatted(
                kind,
                formatType(type),
                Arrays.stream(parts).map(formatter).collect(Collectors.joining(", "))));
  }

  /** Omits packages, so that a class can move. */
  private static String formatType(Type type) {
    return type.getTypeName().replaceAll("\\b[a-z0-9]+\\.", "").replace('$', '.');
  }
}
