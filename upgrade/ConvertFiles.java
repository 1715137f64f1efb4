package io.loglake.ingest.importer;

import io.loglake.core.vector.*;
import io.loglake.catalog.*;
import io.loglake.core.type.DataType;
import io.loglake.ingest.json.RecordConverter;
import java.nio.file.*;
import java.util.*;

/** Prints the rows of seeded random CSV files. Run it with the jars of two versions and compare the outputs. */
public class ConvertFiles {
  static final String[][] CELLS = {
    "1~-5~1000~1.000~1,000~1 000~2.0~2,0~1e3~~NA~1,234,567~007~+3~1'000".split("~"),
    "1.5~1,5~1.250~7,250~12,480.75~1.234,5~0.125~0,125~.5~5.~~1e-2~1.250e3~1234.567~-0.5~1 234,5~3~1,5e2".split("~"),
    "2026-08-03~2026/8/3~2026.08.03~3 Aug 2026~Aug 3, 2026~03-Aug-2026~20260803~8/23/2026~~2026-08-03T00:00:00Z~Mon, 3 August 2026".split("~"),
    "2026-08-03T07:15:00Z~2026-08-03 07:15:00,123~1785741300000~1785741300000.5~17/May/2015:08:05:32 +0000~Sun, 17 May 2015 08:05:32 GMT~2026/03/04 10:00 PM~20260304T100000Z~2026-08-03T07:15:00+02:00[Europe/Paris]~2026-08-03 07:15:00 +0000 UTC~~May 3, 2026, 7:15 am".split("~"),
    "a~b c~~D:\\logs~CORP\\bob~1,5~8/3/2026~x\"y~a;b~é~a~b~c~d".split("~")};

  public static void main(String[] arguments) throws Exception {
    List<DataType> types = List.of(DataType.BIGINT, DataType.DOUBLE, DataType.DATE, DataType.TIMESTAMPTZ, DataType.VARCHAR);
    List<Catalog.ColumnDefinition> columns = new ArrayList<>();
    types.forEach(type -> columns.add(new Catalog.ColumnDefinition("c" + columns.size(), type, true)));
    var table = TableDefinitions.createTable(1, "t", columns, Map.of());
    var converter = new RecordConverter(table);
    Random random = new Random(1);
    for (int fileIndex = 0; fileIndex < 20000; fileIndex++) {
      String separator = "" + ",;\t|".charAt(random.nextInt(4));
      List<Integer> indexes = new ArrayList<>(List.of(0, 1, 2, 3, 4));
      Collections.shuffle(indexes, random);
      indexes = indexes.subList(0, 1 + random.nextInt(4));
      String header = String.join(separator, indexes.stream().map(index -> "c" + index).toList()) + "\n";
      String text = (random.nextInt(6) == 0 ? List.of("Report\n", "8/23/2026\n\n", "Export 1,000\n", "08/03/2026\n").get(random.nextInt(4)) : "") + header;
      for (int row = random.nextInt(3); row >= 0; row--) {
        text += String.join(separator, indexes.stream().map(index -> CELLS[index][random.nextInt(CELLS[index].length)])
            .map(cell -> cell.contains(separator) ? '"' + cell + '"' : cell).toList()) + "\n";
      }
      var components = ImportOptions.class.getRecordComponents();
      Object[] values = new Object[components.length];
      for (int index = 0; index < values.length; index++) values[index] = components[index].getAccessor().invoke(ImportOptions.DEFAULTS);
      boolean hasDecimalComma = random.nextInt(4) == 0;
      if (hasDecimalComma) values[3] = components[3].getType().isEnum() ? components[3].getType().getField("COMMA").get(null) : true;
      Path path = Files.writeString(Path.of(arguments[0]), text);
      List<String> rows = new ArrayList<>();
      try {
        new InputFile(separator.equals("\t") ? "f.tsv" : "f.csv", path, (ImportOptions) ImportOptions.class.getConstructors()[0].newInstance(values))
            .readRecords(table, (record, _) -> {
              converter.addRecord(record, 0, record.length, 0, 0, 0);
              var batch = converter.takeBatches().rows();
              String row = batch.rowCount() == 0 ? "REJECTED" : "";
              for (int index = 0; index < 5 * batch.rowCount(); index++) row += Vectors.getValue(batch.getColumn(index), types.get(index), 0) + "^";
              rows.add(row);
            }, _ -> {});
      } catch (RuntimeException exception) {
        rows.clear();
        rows.add("ERROR " + exception);
      }
      System.out.println(hasDecimalComma + " " + text.replace("\n", "\\n") + "~" + String.join("~", rows));
    }
  }
}
