// Uses a gateway as a node-postgres program would. The argument is its URL. A wrong answer fails an assertion.
import assert from "node:assert/strict";
import pg from "pg";

const pool = new pg.Pool({ connectionString: process.argv[2], max: 4, statement_timeout: 120_000 });
const rows = async (client, ...query) => (await client.query(...query)).rows;

await pool.query(`
  CREATE TABLE orders.js (id integer PRIMARY KEY, at timestamptz, tags text[], doc jsonb, raw bytea, price numeric);
  CREATE MATERIALIZED VIEW js_count AS SELECT count(*)::int AS n FROM orders.js`);

const row = { id: 0, at: new Date(1e12), tags: ["a,b", null], doc: { a: [1] }, raw: Buffer.of(0, 255), price: "1.50" };
const insert = "INSERT INTO orders.js VALUES ($1, $2, $3, $4, $5, $6) RETURNING *";
assert.deepEqual(await rows(pool, insert, Object.values(row)), [row]);

const named = (id) => ({ name: "add", text: "INSERT INTO orders.js (id) VALUES ($1)", values: [id] });
await Promise.all(Array.from({ length: 50 }, (_, i) => pool.query(named(i + 1))));
await assert.rejects(pool.query(named(1)), { code: "23505" });
assert.deepEqual(await rows(pool, "SELECT id FROM orders.js WHERE id = ANY($1) ORDER BY 1", [[3, 2, 99]]), [
  { id: 2 },
  { id: 3 },
]);

const client = await pool.connect();
await client.query("BEGIN");
assert.equal((await client.query("DELETE FROM orders.js WHERE id > $1", [9])).rowCount, 41);
await client.query("COMMIT");
const [commit] = Object.values((await rows(client, "SHOW freshet.last_commit"))[0]);
await client.query("SELECT set_config('freshet.min_frontier', $1, false)", [commit]);
assert.deepEqual(await rows(client, "SELECT * FROM js_count"), [{ n: 10 }]);

await client.query("DECLARE c CURSOR FOR SUBSCRIBE js_count");
const lines = await rows(client, "FETCH 2 FROM c");
assert.deepEqual(
  lines.map((line) => [Number(line.diff), line.n]),
  [
    [1, 10],
    [0, null],
  ],
);
await client.query("DISCARD ALL");
client.release();
await pool.end();
console.log("ok");
