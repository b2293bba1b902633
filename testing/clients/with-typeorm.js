// Prints what TypeORM finds at a URL, to be compared with what it finds in PostgreSQL.
import { DataSource } from "typeorm";

const source = await new DataSource({ type: "postgres", url: process.argv[2] }).initialize();
const runner = source.createQueryRunner();
for (const name of ["orders.loads", "orders.stops"]) {
  const { columns, indices, uniques, foreignKeys, checks } = await runner.getTable(name);
  const inOrder = columns.toSorted((a, b) => a.name.localeCompare(b.name));
  console.log(JSON.stringify({ columns: inOrder, indices, uniques, foreignKeys, checks }, null, 1));
}
console.log(await source.query("SELECT * FROM load_totals WHERE tenant = $1", ["ana"]));
await source.destroy();
