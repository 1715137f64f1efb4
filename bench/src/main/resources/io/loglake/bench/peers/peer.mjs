// Runs DuckDB or ClickHouse in this process for `loglake bench peers`.
// Usage: node peer.mjs duckdb|clickhouse DATABASE_PATH
// Each input line is a statement as a JSON string; each output line is its result as a JSON object.
// CPU time covers the engine's call only, not the conversion of rows to text.
import { createInterface } from "node:readline";

const [engineName, databasePath] = process.argv.slice(2);

const formatMap = (entries) => `{${entries.map(([key, value]) => `${key}=${value}`).sort().join(", ")}}`;
const formatTime = (text) => String(Date.parse(`${text.replace(" ", "T")}Z`));

async function openDuckDb() {
  const { DuckDBInstance, DuckDBMapValue, DuckDBTimestampValue } = await import("@duckdb/node-api");
  const connection = await (await DuckDBInstance.create(databasePath)).connect();
  const formatValue = (value) => {
    if (value instanceof DuckDBMapValue) return formatMap(value.entries.map((entry) => [entry.key, entry.value]));
    if (value instanceof DuckDBTimestampValue) return String(value.micros / 1000n);
    return String(value ?? "NULL");
  };
  return {
    execute: (sql) => connection.run(sql),
    formatRows: async (result) => (await result.getRows()).map((row) => row.map(formatValue)),
  };
}

async function openClickHouse() {
  const session = new (await import("chdb")).Session(databasePath);
  const formatValue = (value, type) => {
    if (type.startsWith("Map")) return formatMap(Object.entries(value));
    return type.startsWith("DateTime") ? formatTime(value) : String(value ?? "NULL");
  };
  return {
    execute: (sql) => session.query(sql, "JSONCompactEachRowWithNamesAndTypes"),
    formatRows: (text) => {
      const [, types, ...rows] = text.split("\n").filter(Boolean).map((line) => JSON.parse(line));
      return rows.map((row) => row.map((value, column) => formatValue(value, types[column])));
    },
  };
}

const engine = await (engineName === "duckdb" ? openDuckDb() : openClickHouse());
for await (const line of createInterface({ input: process.stdin })) {
  try {
    const startUsage = process.cpuUsage();
    const startMillis = performance.now();
    const result = await engine.execute(JSON.parse(line));
    const wallSeconds = (performance.now() - startMillis) / 1e3;
    const { user, system } = process.cpuUsage(startUsage);
    console.log(JSON.stringify({ cpuSeconds: (user + system) / 1e6, wallSeconds, rows: await engine.formatRows(result), error: "" }));
  } catch (error) {
    console.log(JSON.stringify({ cpuSeconds: 0, wallSeconds: 0, rows: [], error: error.message }));
  }
}
