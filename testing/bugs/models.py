"""Sends the statements by which dbt's PostgreSQL adapter builds models. Like dbt, it takes what a CASCADE reaches for gone."""


def build_view(db, name, query, exists, before_commit=lambda: None):
    with db.transaction():
        db.execute(f"CREATE VIEW {name}__dbt_tmp AS ({query})")
        if exists:
            db.execute(f"ALTER TABLE {name} RENAME TO {name}__dbt_backup")
        db.execute(f"ALTER TABLE {name}__dbt_tmp RENAME TO {name}")
        before_commit()
    db.execute(f"DROP VIEW IF EXISTS {name}__dbt_backup CASCADE")


def build_materialized(db, name, query):
    """For one that dbt takes for gone."""
    with db.transaction():
        db.execute(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {query}")
