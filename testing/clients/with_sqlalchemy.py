"""Prints what SQLAlchemy and pandas find at a URL, to be compared with what they find in PostgreSQL."""

import sys

import pandas as pd
import sqlalchemy as sa

engine = sa.create_engine(sa.make_url(sys.argv[1]).set(drivername="postgresql+psycopg"))
inspector = sa.inspect(engine)
print(inspector.get_materialized_view_names("team"), inspector.get_view_names("team"))
for schema, name in ("orders", "loads"), ("orders", "stops"), (None, "load_totals"), ("team", "mine"):
    for method in "columns", "pk_constraint", "foreign_keys", "indexes", "unique_constraints", "table_comment":
        print(name, method, getattr(inspector, f"get_{method}")(name, schema))

view = sa.Table("load_totals", sa.MetaData(), autoload_with=engine)
with engine.connect() as connection:
    print(connection.execute(sa.select(view).order_by(view.c.tenant)).all())

print(pd.read_sql_table("load_totals", engine).sort_values("tenant").to_csv(index=False))
pd.DataFrame({"load_id": [9], "n": [1]}).to_sql("stops", engine, schema="orders", if_exists="append", index=False)
print(pd.read_sql("SELECT * FROM orders.stops", engine).to_csv(index=False))
