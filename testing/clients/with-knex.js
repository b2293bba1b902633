// Runs migrations with knex, one of which fails, and prints what is left after each, to be compared with PostgreSQL.
import connect from "knex";

const knex = connect({ client: "pg", connection: process.argv[2], log: { warn() {} } });
const queries = {
  first: "SELECT id FROM orders.loads",
  second: "SELECT count(*) AS id FROM first_load",
  third: "SELECT nothing",
};

const upTo = (count) => ({
  schemaName: "orders",
  migrationSource: {
    getMigrations: async () => Object.keys(queries).slice(0, count),
    getMigrationName: (name) => name,
    getMigration: (name) => ({
      up: (k) => k.raw(`CREATE MATERIALIZED VIEW ${name}_load AS ${queries[name]}`),
      down: (k) => k.raw(`DROP MATERIALIZED VIEW ${name}_load`),
    }),
  },
});

async function show(step) {
  console.log(await step.catch((error) => error.code));
  console.log(await knex("orders.knex_migrations").select("name", "batch").orderBy("id"));
  console.log(await knex("pg_matviews").pluck("matviewname").orderBy("matviewname"));
}

for (const count of [1, 3, 2]) {
  await show(knex.migrate.latest(upTo(count)));
}
console.log(await knex("second_load"));
await show(knex.migrate.rollback(upTo(2), true));
await knex.raw("DROP TABLE orders.knex_migrations, orders.knex_migrations_lock");
await knex.destroy();
