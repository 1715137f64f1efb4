package io.loglake.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.loglake.core.ErrorCode;
import io.loglake.core.LogLakeException;
import io.loglake.core.type.DataType;
import io.loglake.engine.value.JsonText;
import io.loglake.engine.value.ValueText;
import io.loglake.sql.SqlSession;
import io.loglake.sql.parser.StatementParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The field {@code parameters} of a request. A number has the type of the same SQL literal wherever
 * that is valid. The statement determines the types of the other values.
 */
final class JsonParameters {
  /** Each type converts implicitly to the later ones. */
  private static final List<DataType> NUMBER_TYPES =
      List.of(DataType.INTEGER, DataType.BIGINT, DataType.NUMERIC, DataType.DOUBLE);

  private JsonParameters() {}

  /** Reads a negative zero as a double, because no other number node has its sign. */
  static final class ValueDeserializer extends JsonDeserializer<JsonNode> {
    @Override
    public JsonNode deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (parser.hasToken(JsonToken.START_ARRAY)) {
        ArrayNode array = context.getNodeFactory().arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(deserialize(parser, context));
        }
        return array;
      }
      boolean isNegative = parser.currentToken().isNumeric() && parser.getText().startsWith("-");
      JsonNode value = context.readTree(parser);
      return isNegative && value.decimalValue().signum() == 0 ? DoubleNode.valueOf(-0.0) : value;
    }

    @Override
    public JsonNode getNullValue(DeserializationContext context) {
      return NullNode.getInstance();
    }
  }

  static SqlSession.Statement prepareStatement(
      SqlSession session, String sql, List<JsonNode> values) {
    JsonText.checkCharacters(sql);
    values.forEach(value -> JsonText.checkCharacters(value.toString()));
    int parameterCount = StatementParser.countParameters(sql);
    if (values.size() != parameterCount) {
      throw new LogLakeException(
          ErrorCode.PROTOCOL_VIOLATION,
          "The request supplies %d parameters, but the statement has %d"
              .formatted(values.size(), parameterCount));
    }
    session.useJsonParameters();
    List<@Nullable DataType> types = new ArrayList<>();
    values.forEach(value -> types.add(value.isNumber() ? getNumberType(value) : null));
    SqlSession.Statement statement = session.prepareStatement(sql, types);
    // An array of numbers can be a JSON value, so it gets a type only where it would become text.
    boolean hasTextArray = false;
    for (int index = 0; index < values.size(); index++) {
      Optional<DataType> arrayType = findNumberArrayType(values.get(index));
      if (arrayType.isPresent()
          && DataType.VARCHAR.equals(statement.getParameterTypes().get(index).elementType())) {
        types.set(index, arrayType.get());
        hasTextArray = true;
      }
    }
    return hasTextArray ? session.prepareStatement(sql, types) : statement;
  }

  private static DataType getNumberType(JsonNode number) {
    return switch (number.numberType()) {
      case INT -> DataType.INTEGER;
      case LONG -> DataType.BIGINT;
      case BIG_INTEGER, BIG_DECIMAL -> DataType.NUMERIC;
      case FLOAT, DOUBLE -> DataType.DOUBLE;
    };
  }

  private static Optional<DataType> findNumberArrayType(JsonNode value) {
    return value.isArray()
            && value.valueStream().allMatch(element -> element.isNumber() || element.isNull())
        ? value
            .valueStream()
            .filter(JsonNode::isNumber)
            .map(JsonParameters::getNumberType)
            .max(Comparator.comparingInt(NUMBER_TYPES::indexOf))
            .map(DataType::createArray)
        : Optional.empty();
  }

  static List<@Nullable Object> parseValues(List<JsonNode> values, List<DataType> types) {
    List<@Nullable Object> parameters = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      parameters.add(parseValue(values.get(index), types.get(index)));
    }
    return parameters;
  }

  private static @Nullable Object parseValue(JsonNode value, DataType type) {
    if (value.isArray() && type.elementType() != null) {
      return parseValues(
          value.valueStream().toList(), Collections.nCopies(value.size(), type.elementType()));
    }
    return value.isNull()
        ? null
        : ValueText.parse(value.isContainerNode() ? value.toString() : value.asText(), type);
  }
}
