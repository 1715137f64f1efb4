package io.loglake.catalog.state;

import static io.loglake.catalog.TestTables.createTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.loglake.catalog.Checkpoint;
import io.loglake.core.Json;
import io.loglake.core.table.TableDefinition;
import io.loglake.core.type.DataType;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

/** The log entries of versions without aliases replay to the definitions of those versions. */
class ColumnCommandTest {
  @Test
  void replaysEntriesWithoutAliases() {
    LocalCatalog catalog = new LocalCatalog();
    createTable(catalog, "events");
    TransactionBuilder builder = new TransactionBuilder(catalog.getState(), 0);
    String type = new String(Json.encode(DataType.BIGINT), StandardCharsets.UTF_8);

    builder.addCommand(decodeCommand("RenameColumn", "'columnName':'kind','newName':'old'"));
    builder.addCommand(
        decodeCommand(
            "AddColumn", "'column':{'name':'kind','nullable':true,'type':%s}".formatted(type)));
    builder.addCommand(decodeCommand("DropColumn", "'columnName':'kind'"));

    TableDefinition table = builder.getTable("events");
    assertThat(new String(Json.encode(table), StandardCharsets.UTF_8)).doesNotContain("aliases");
    assertThat(Checkpoint.computeParsingFingerprint(table)).isEqualTo(1_594_658_450_220_346_695L);
  }

  @Test
  void refusesAWideningThatAnEarlierVersionLoggedAndRefused() {
    assertThatThrownBy(
            () ->
                UnbatchedCommands.validateOptions(
                    new Command.AlterColumnType("events", "count", DataType.BIGINT)))
        .hasMessageContaining("cannot widen");
    UnbatchedCommands.validateOptions(
        new Command.AlterColumnType("events", "time", DataType.TIMESTAMPTZ));
  }

  private static Command.TableCommand decodeCommand(String type, String fields) {
    String text = "{'type':'%s','tableName':'events',%s}".formatted(type, fields);
    return (Command.TableCommand)
        Json.decode(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8), Command.class);
  }
}
