package io.loglake.ingest.protobuf;

import static io.loglake.ingest.protobuf.ProtobufRecords.addHeader;
import static io.loglake.ingest.protobuf.ProtobufRecords.encodeText;
import static io.loglake.ingest.protobuf.ProtobufRecords.parseFirstMessage;
import static io.loglake.ingest.registry.ConverterFixture.createColumn;
import static io.loglake.ingest.registry.ConverterFixture.createPathColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import io.loglake.catalog.Catalog.ColumnDefinition;
import io.loglake.core.type.DataType;
import io.loglake.ingest.registry.ConverterFixture;
import io.loglake.ingest.registry.MockRegistry;
import io.loglake.ingest.registry.SchemaUnavailableException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtobufReaderTest {
  private static final String SCHEMA_TEMPLATE =
      """
      syntax = "proto3";
      package shop;
      import "confluent/meta.proto";
      import "confluent/type/decimal.proto";
      import "google/protobuf/any.proto";
      import "google/protobuf/descriptor.proto";
      import "google/protobuf/duration.proto";
      import "google/protobuf/struct.proto";
      import "google/protobuf/timestamp.proto";
      import "google/protobuf/wrappers.proto";
      import "google/type/date.proto";
      import "google/type/money.proto";
      message Event { FIELDS }
      message Item { string sku = 1; optional int32 count = 2; repeated int32 sizes = 3; }
      enum Kind { UNKNOWN = 0; CLICK = 5; }
      """;

  @AutoClose private final ConverterFixture fixture = new ConverterFixture();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      int32 | value: -1 | -1
      int32 | `` | 0
      optional int32 | `` | null
      optional int32 | value: 0 | 0
      sint32 | value: -2147483648 | -2147483648
      sint64 | value: -3 | -3
      sfixed32 | value: -3 | -3
      sfixed64 | value: -3 | -3
      uint32 | value: 4294967295 | 4294967295
      fixed32 | value: 4294967295 | 4294967295
      uint64 | value: 18446744073709551615 | 18446744073709551615
      fixed64 | value: 1800000000000 | 1800000000000
      bool | `` | false
      float | value: -2.5 | -2.5
      double | value: 19.99 | 19.99
      string | `` | ""
      string | value: "\\303\\251" | "é"
      bytes | value: "\\377" | "/w=="
      Kind | `` | "UNKNOWN"
      Kind | value: CLICK | "CLICK"
      Kind | value: 9 | 9
      Item | `` | null
      Item | value {} | {"sku":"","sizes":[]}
      repeated Kind | value: [CLICK, UNKNOWN] | ["CLICK","UNKNOWN"]
      repeated string | value: ["a", ""] | ["a",""]
      repeated .shop.Item | value { count: 1 sizes: [1, 2] } | [{"sku":"","count":1,"sizes":[1,2]}]
      map<string, string> | `` | {}
      map<sint32, Kind> | value { key: -1 value: CLICK } | {"-1":"CLICK"}
      google.protobuf.Timestamp | `` | null
      google.protobuf.Timestamp | value { seconds: -1 nanos: 1999999 } | "1969-12-31T23:59:59.001999999Z"
      google.protobuf.Timestamp | value { nanos: -1 } | {"seconds":0,"nanos":-1}
      google.protobuf.Duration | value { seconds: 2 } | {"seconds":2,"nanos":0}
      google.protobuf.Int64Value | value {} | 0
      google.protobuf.StringValue | `` | null
      google.protobuf.Struct | value { fields { key: "a" value { list_value { values { null_value: NULL_VALUE } values { bool_value: true } } } } } | {"a":[null,true]}
      google.type.Date | value { year: 2027 month: 1 day: 7 } | "2027-01-07"
      google.type.Date | value { year: 2027 month: 2 day: 30 } | {"year":2027,"month":2,"day":30}
      google.type.Money | value { units: 3 } | {"currency_code":"","units":3,"nanos":0}
      confluent.type.Decimal | value { value: "\\377\\001" scale: 2 } | -2.55
      """)
  void convertsAValueLikeItsJsonForm(String type, String text, String json) {
    byte[] record = encodeRecord(formatSchema(type + " value = 1;"), text);
    for (DataType columnType :
        List.of(
            DataType.BOOLEAN,
            DataType.INTEGER,
            DataType.BIGINT,
            DataType.DOUBLE,
            DataType.createDecimal(5, 2),
            DataType.VARCHAR,
            DataType.DATE,
            DataType.TIMESTAMP,
            DataType.MAP)) {
      fixture.createTable("protobuf", createColumn("value", columnType));

      assertThat(fixture.convertRecord(record))
          .as("%s", columnType)
          .isEqualTo(fixture.convertJson("{\"value\":" + json + "}"));
    }
  }

  @Test
  void mergesRepeatedOccurrencesLikeProtobufJava() throws IOException {
    String schema =
        formatSchema(
            """
        string name = 1000;
        Item item = 2;
        map<string, int32> tags = 3;
        repeated double weights = 4;
        oneof choice { int32 number = 5; Item other = 6; }
        google.protobuf.Timestamp time = 7;
        map<string, Item> items = 8;
        """);
    Descriptor type = parseFirstMessage(schema);
    int schemaId = fixture.server.registerSchema("PROTOBUF", schema);
    fixture.createTable(
        "protobuf",
        createColumn("name", DataType.VARCHAR),
        createColumn("tags", DataType.MAP),
        createColumn("weights", DataType.VARCHAR),
        createColumn("number", DataType.INTEGER),
        createColumn("other", DataType.VARCHAR),
        createColumn("time", DataType.TIMESTAMP),
        createPathColumn("sku", DataType.VARCHAR, "$.item.sku"),
        createPathColumn("size", DataType.INTEGER, "$.item.sizes[1]"),
        createPathColumn("count", DataType.INTEGER, "$.items.a.count"));
    List<String> parts =
        List.of(
            "name: '#'",
            "item { sku: '#' }",
            "item { sizes: # }",
            "tags { key: 'a' value: # }",
            "tags { key: '#' value: 1 }",
            "weights: #",
            "number: #",
            "other { count: # }",
            "other { sizes: # }",
            "time { seconds: # }",
            "time { nanos: #000000 }",
            "items { key: 'a' value { count: # } }",
            "items { key: 'a' value { sku: '#' } }");
    Random random = new Random(1);
    byte[] message = {};
    for (int attempt = 1; attempt <= 2000; attempt++) {
      String part = parts.get(random.nextInt(parts.size())).replace("#", "" + random.nextInt(1, 4));
      message = Bytes.concat(attempt % 20 == 1 ? new byte[0] : message, encodeText(type, part));
      byte[] canonical = DynamicMessage.parseFrom(type, message).toByteArray();

      assertThat(fixture.convertRecord(addHeader(schemaId, message)))
          .isInstanceOf(List.class)
          .isEqualTo(fixture.convertRecord(addHeader(schemaId, canonical)));
    }
    fixture.assertSurvivesDamage(addHeader(schemaId, message));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      repeated int32 | 08010a0202030804 | [[1,2,3,4]]
      int32 | 1005 1a0161 0807 | [7]
      int32 | 0880 | does not match its schema
      int32 | 00 | invalid tag
      int32 | 14 | end-group tag
      int32 | 0a00 | field=shop.Event.value, wireType=2, expectedWireType=0
      string | 0a01ff | Invalid UTF-8
      string | 0affffffff07 | does not match its schema
      """)
  void decodesOrRejectsBytes(String type, String hex, String expectedText) {
    fixture.createTable("protobuf", createColumn("value", DataType.VARCHAR));
    int schemaId = fixture.server.registerSchema("PROTOBUF", formatSchema(type + " value = 1;"));

    assertThat(
            fixture.convertRecord(
                addHeader(schemaId, HexFormat.of().parseHex(hex.replace(" ", "")))))
        .asString()
        .contains(expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      00 | [7, null, null]
      0200 | [7, null, null]
      0202 | [null, 7, null]
      040200 | [null, null, 7]
      0204 | index=2, count=2
      01 | count=-1
      """)
  void selectsTheMessageByItsIndexes(String indexesHex, String expectedText) {
    fixture.createTable(
        "protobuf",
        createColumn("a", DataType.INTEGER),
        createColumn("b", DataType.INTEGER),
        createColumn("c", DataType.INTEGER));
    int schemaId =
        fixture.server.registerSchema(
            "PROTOBUF",
            """
        syntax = "proto3";
        enum E { X = 0; }
        message A { int32 a = 1; }
        message B { int32 b = 1; map<string, string> tags = 2; message C { int32 c = 1; } }
        """);

    assertThat(
            fixture.convertRecord(
                MockRegistry.addHeader(schemaId, HexFormat.of().parseHex(indexesHex + "0807"))))
        .asString()
        .contains(expectedText);
  }

  /** protoc numbers the nested types First, the entries of tags, Second, Third and Fourth. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      040000 | 0807 | [7, null, null, null]
      040002 | 0807 | [null, 7, null, null]
      040004 | 0807 | [null, 7, null, null]
      040004 | 1007 | [null, null, 7, null]
      040008 | 1007 | [null, null, null, 7]
      06000402 | 0807 | [null, null, null, 7]
      040006 | 1007 | can mean Outer.Third or Outer.Fourth
      040004 | 1807 | can mean Outer.Second or Outer.Third
      04000a | 1007 | index=5, count=4
      """)
  void selectsANestedMessageWhetherOrNotItsIndexCountsMaps(
      String indexesHex, String messageHex, String expectedText) {
    fixture.createTable(
        "protobuf",
        Stream.of("a", "b", "c", "d")
            .map(name -> createColumn(name, DataType.INTEGER))
            .toArray(ColumnDefinition[]::new));
    int schemaId =
        fixture.server.registerSchema(
            "PROTOBUF",
            """
        syntax = "proto3";
        message Outer {
          message First { int32 a = 1; }
          map<string, string> tags = 1;
          message Second { int32 b = 1; map<int32, int32> m = 9; message Inner { int32 d = 1; } }
          message Third { int32 c = 2; }
          message Fourth { int32 d = 2; }
        }
        """);

    assertThat(
            fixture.convertRecord(
                MockRegistry.addHeader(schemaId, HexFormat.of().parseHex(indexesHex + messageHex))))
        .asString()
        .contains(expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      message A { optional group Value = 1 { optional int32 n = 2; } } | 0b10070c | [{"n":7}]
      message A { repeated group Value = 1 { repeated int32 n = 2; } } | 0b0c0b100710080c | [[{"n":[]},{"n":[7,8]}]]
      message A { oneof kind { group Value = 300 {} } } | e312e412 | [{}]
      message A { optional group Value = 1 {} } | 0b1007 | does not match its schema
      edition = "2023"; message A { int32 value = 1; } | `` | [null]
      edition = "2023"; message A { reserved a, b; reserved 2; int32 value = 1; reserved c; } | 0807 | [7]
      edition = "2023"; message A { int32 value = 1 [features.field_presence = IMPLICIT]; } | `` | [0]
      edition = "2023"; option features.field_presence = IMPLICIT; message A { int32 value = 1; } | `` | [0]
      edition = "2023"; message A { A value = 1 [features.message_encoding = DELIMITED]; } | 0b0b0c0c | [{"value":{}}]
      """)
  void readsGroupsAndEditions(String schema, String hex, String expectedText) {
    fixture.createTable("protobuf", createColumn("value", DataType.VARCHAR));
    byte[] descriptor = parseFirstMessage(schema).getFile().toProto().toByteArray();

    for (String text : List.of(schema, Base64.getEncoder().encodeToString(descriptor))) {
      int schemaId = fixture.server.registerSchema("PROTOBUF", text);
      assertThat(fixture.convertRecord(addHeader(schemaId, HexFormat.of().parseHex(hex))))
          .asString()
          .contains(expectedText);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      userId: 'a' | a
      USER_ID: 'c' userId: 'a' | c
      user_id: 'b' userId: 'a' USER_ID: 'c' | b
      """)
  void fillsAColumnFromTheBestOfTheFieldsThatAreSet(String text, String expectedValue) {
    fixture.createTable(
        "protobuf",
        createColumn("user_id", DataType.VARCHAR),
        createPathColumn("copy", DataType.VARCHAR, "$.userId"));
    String schema =
        "message A { optional string userId = 1; optional string user_id = 2; optional string USER_ID = 3; }";

    assertThat(fixture.convertRecord(encodeRecord(schema, text)))
        .isEqualTo(List.of(expectedValue, "a"));
  }

  @Test
  void readsProto2WithPublicImportsAndBase64Descriptors() {
    fixture.createTable(
        "protobuf",
        createPathColumn("id", DataType.INTEGER, "$.user.id"),
        createColumn("count", DataType.INTEGER));
    Descriptor user = parseFirstMessage("package common; message User { required int32 id = 1; }");
    fixture.server.registerReference(
        "common/user.proto",
        Base64.getEncoder().encodeToString(user.getFile().toProto().toByteArray()));
    fixture.server.registerReference(
        "all.proto", "import public 'common/user.proto';", "common/user.proto");
    int schemaId =
        fixture.server.registerSchema(
            "PROTOBUF",
            """
        import "all.proto";
        message Event { optional common.User user = 1; optional int32 count = 2 [default = 5]; }
        """,
            "all.proto");

    assertThat(fixture.convertRecord(addHeader(schemaId, HexFormat.of().parseHex("0a020807"))))
        .isEqualTo(Arrays.asList(7L, null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      message A { optional Absent value = 1; } | Absent
      edition = "1999"; message A { int32 value = 1; } | 1999
      """)
  void rejectsNoRecordOfAnUnsupportedSchema(String schema, String expectedCause) {
    fixture.createTable("protobuf", createColumn("value", DataType.VARCHAR));
    byte[] record = addHeader(fixture.server.registerSchema("PROTOBUF", schema), new byte[0]);

    assertThatThrownBy(() -> fixture.convertRecord(record))
        .isInstanceOf(SchemaUnavailableException.class)
        .hasMessageContainingAll("schema 1", "is invalid or not supported", expectedCause);
  }

  @Test
  void limitsTheDepthOfRecursiveMessages() {
    fixture.createTable("protobuf", createColumn("value", DataType.VARCHAR));
    String schema = formatSchema("Event value = 1;");

    assertThat(fixture.convertRecord(encodeRecord(schema, "value {".repeat(99) + "}".repeat(99))))
        .isInstanceOf(List.class);
    assertThat(fixture.convertRecord(encodeRecord(schema, "value {".repeat(100) + "}".repeat(100))))
        .isEqualTo("Record is nested deeper than 100 levels");
    // Unknown groups that are never closed.
    assertThat(fixture.convertRecord(addHeader(1, HexFormat.of().parseHex("13".repeat(500_000)))))
        .asString()
        .contains("nesting");
  }

  private byte[] encodeRecord(String schema, String text) {
    return addHeader(
        fixture.server.registerSchema("PROTOBUF", schema),
        encodeText(parseFirstMessage(schema), text));
  }

  private static String formatSchema(String fields) {
    return SCHEMA_TEMPLATE.replace("FIELDS", fields);
  }
}
