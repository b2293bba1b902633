"""Random definitions, grants, owners and renamings by four roles, on Freshet and on PostgreSQL, through both gateways.

Freshet may not accept a statement that PostgreSQL refuses. After each, every role reads by every name: it may get no answer that
PostgreSQL denies it, and no other rows. PostgreSQL has a plain view in each materialized one's place. SEED and STATEMENTS vary the run.
"""

import os
import random
from collections import Counter

from harness import Cluster, Postgres, attempt, verdict

ROLES = ["ana", "ben", "cat", "dan"]
SCHEMAS = ["public", "x", "y"]
TABLES = ["a.t1", "a.t2"]
VIEWS = [f"{schema}.{name}" for schema in SCHEMAS for name in ("v1", "v2", "v3")]
FUNCTIONS = ["public.f", "x.f"]

draw = random.Random(int(os.environ.get("SEED", 1)))
server = Postgres(settings=["fsync=off"])
cluster = Cluster("--sources", "a", "--workers", "2", memory_mb=5000)
admin, oracle = cluster.connect(), server.connect()
oracle.execute("CREATE SCHEMA a; GRANT USAGE ON SCHEMA a TO PUBLIC; GRANT CREATE ON DATABASE postgres TO PUBLIC")
for each in admin, oracle:
    for role in ROLES:
        each.execute(f"CREATE ROLE {role} LOGIN PASSWORD '{role}'; GRANT CREATE ON SCHEMA public TO {role}")
    each.execute("CREATE SCHEMA x AUTHORIZATION ana; CREATE SCHEMA y AUTHORIZATION ben")
    for table in TABLES:
        each.execute(f"CREATE TABLE {table} (who text PRIMARY KEY, what text)")
        each.execute(f"INSERT INTO {table} SELECT unnest(ARRAY{ROLES}), '{table}'")
    each.execute("GRANT SELECT ON a.t1 TO ana, cat; GRANT SELECT ON a.t2 TO ben")
    each.execute("GRANT ALL ON SCHEMA x TO ben, cat; GRANT ALL ON SCHEMA y TO ana, dan")
OPTIONS = {"options": "-c statement_timeout=20s", "prepare_threshold": 1}
ours = {(role, n): cluster.connect(n, role, role, **OPTIONS) for role in ROLES for n in (1, 2)}
ours |= {("admin", n): cluster.connect(n, **OPTIONS) for n in (1, 2)}
theirs = {role: server.connect(prepare_threshold=None) for role in [*ROLES, "admin"]}
for role in ROLES:
    theirs[role].execute(f"SET SESSION AUTHORIZATION {role}")


def existing():
    """Each view's name, kind and owner."""
    return oracle.execute("""SELECT relnamespace::regnamespace || '.' || relname, coalesce(obj_description(oid), 'VIEW'), relowner::regrole::text
        FROM pg_class WHERE relkind = 'v' AND relname ~ '^v[0-9]$' ORDER BY 1""").fetchall()


def query(views, number, with_session):
    """Functions read with their caller's rights, so only plain views use them, and no materialized view uses those."""
    inputs = TABLES + [name for name, kind, _ in views if with_session or kind != "VIEW"] * 2
    one, other = draw.choice(inputs), draw.choice(inputs)
    forms = [
        f"SELECT who, what || '{number}' AS what FROM {one}",
        f"SELECT who, what || '{number}' AS what FROM {one} WHERE who IN (SELECT who FROM {other})",
        f"WITH w AS (TABLE {one}) SELECT who, (SELECT max(what) FROM {other}) || '{number}' AS what FROM w",
    ]
    if with_session:
        forms += [f"SELECT * FROM {one} WHERE who = current_user", f"SELECT * FROM {draw.choice(FUNCTIONS)}()"]
    return draw.choice(forms)


def statement(number):
    """Who sends it, its text, and what PostgreSQL needs besides."""
    views = existing()
    name, kind, owner = draw.choice(views) if views else ("public.v1", "VIEW", "ana")
    role, other, schema, new = *draw.sample(ROLES, 2), draw.choice(SCHEMAS[1:]), draw.choice(VIEWS)
    grantee, anybody = draw.choice([*ROLES, "PUBLIC"]), draw.choice([*ROLES, "admin"])
    owner = owner if owner in ROLES and draw.random() < 0.6 else anybody
    invoker = draw.choice(["", "", "WITH (security_invoker)"])
    grant, to = draw.choice([("GRANT", "TO"), ("GRANT", "TO"), ("REVOKE", "FROM")])
    mark = f"COMMENT ON VIEW {new} IS 'MATERIALIZED VIEW'"
    function = f"FUNCTION {draw.choice(FUNCTIONS)}() RETURNS TABLE (who text, what text) LANGUAGE sql"
    choices = [
        *[(anybody, f"CREATE VIEW {new} {invoker} AS {query(views, number, True)}")] * 3,
        *[(anybody, f"CREATE MATERIALIZED VIEW {new} AS {query(views, number, False)}", mark)] * 2,
        (owner, f"CREATE OR REPLACE {kind} {name} AS {query(views, number, kind == 'VIEW')}"),
        (anybody, f"CREATE OR REPLACE {function} BEGIN ATOMIC {query(views, number, False)}; END"),
        *[(owner, f"{grant} SELECT ON {name} {to} {grantee}")] * 4,
        ("admin", f"{grant} SELECT ON {draw.choice(TABLES)} {to} {role}"),
        ("admin", f"REVOKE SELECT ON {draw.choice(TABLES)} FROM {role}"),
        ("admin", f"{grant} SELECT ON ALL TABLES IN SCHEMA {schema} {to} {grantee}"),
        (anybody, f"{grant} {draw.choice(['USAGE', 'CREATE'])} ON SCHEMA {schema} {to} {role}"),
        (anybody, f"ALTER DEFAULT PRIVILEGES FOR ROLE {role} {grant} SELECT ON TABLES {to} {other}"),
        (anybody, f"GRANT {role} TO {other}"),
        *[("admin", f"REVOKE {role} FROM {', '.join(sorted(set(ROLES) - {role}))}")] * 2,
        (owner, f"ALTER {kind} {name} OWNER TO {role}"),
        (anybody, f"ALTER FUNCTION {draw.choice(FUNCTIONS)}() OWNER TO {role}"),
        (anybody, f"ALTER SCHEMA {schema} OWNER TO {role}"),
        (anybody, f"REASSIGN OWNED BY {role} TO {other}"),
        (owner, f"ALTER {kind} {name} RENAME TO {new.split('.')[1]}"),
        (owner, f"ALTER {kind} {name} SET SCHEMA {new.split('.')[0]}"),
        ("admin", "ALTER SCHEMA x RENAME TO z; ALTER SCHEMA y RENAME TO x; ALTER SCHEMA z RENAME TO y"),
        (owner, f"DROP {kind} {name} {draw.choice(['', '', 'CASCADE'])}"),
    ]
    return draw.choice(choices)


def restore_owners_rights():
    """Freshet's owners always have every privilege."""
    for name, _, owner in existing():
        oracle.execute(f"GRANT SELECT ON {name} TO {owner}")
    for name, owner in oracle.execute(
        "SELECT nspname, nspowner::regrole FROM pg_namespace WHERE nspname IN ('x', 'y')"
    ):
        oracle.execute(f"GRANT ALL ON SCHEMA {name} TO {owner}")


def failed(answer):
    return isinstance(answer, str)


problems, counts = [], Counter()
for number in range(int(os.environ.get("STATEMENTS", 800))):
    role, text, *besides = statement(number)
    gateway = draw.choice([1, 2])
    mine, its = ours[role, gateway], theirs[role]
    its.execute("BEGIN")
    expected = attempt(its, "; ".join([text.replace("MATERIALIZED VIEW", "VIEW"), *besides]))
    if failed(expected):
        mine.execute("BEGIN")
    got = attempt(mine, text)
    its.execute("ROLLBACK" if failed(got) else "COMMIT")
    if failed(expected):
        mine.execute("ROLLBACK")
        if not failed(got):
            problems.append(f"{number}: {role} may {text}, and PostgreSQL says {expected}")
    elif failed(got):
        counts[f"only Freshet refuses {' '.join(text.split()[:2])}: {got[:5]}"] += 1
    if failed(got) or failed(expected):
        continue
    counts["statements taken"] += 1
    print(number, role, text)
    restore_owners_rights()
    reads = [f"TABLE {name}" for name in [*TABLES, *(view[0] for view in existing())]]
    for read in reads + [f"SELECT * FROM {function}()" for function in FUNCTIONS]:
        for role in ROLES:
            expected, got = attempt(theirs[role], read), attempt(ours[role, 3 - gateway], read)
            counts["reads answered"] += not failed(got)
            if not failed(got) and (failed(expected) or sorted(got, key=str) != sorted(expected, key=str)):
                problems.append(f"{number}: {role} gets {got} for {read}, and PostgreSQL says {expected}")
            elif failed(got) and not failed(expected):
                counts[f"only Freshet refuses a read: {got[:60]}"] += 1
distinct = {problem.split(": ", 1)[1]: problem for problem in reversed(problems)}
print(*sorted(counts.items()), *list(distinct.values())[::-1][:20], sep="\n")
assert counts["reads answered"]
verdict(not problems, f"{len(problems)} problems in {counts['reads answered']} answers")
