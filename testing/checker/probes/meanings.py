"""An upgrade to the release of scripts/next-release, which rounds otherwise and moves Tokyo, over a built-in and a PostgreSQL source.

Until the version is raised, every view and query must give PostgreSQL's answer, whichever build computes it. Afterwards each view must give
what its query then does, and so must sinks and resumed subscribers, also while the sources are idle. Backups cross the raise only forward.
"""

import subprocess
from collections import Counter

import psycopg
from awkward import answer
from harness import SCRATCH, Cluster, Postgres, Restored, until, verdict

TOKYO = "SET TIME ZONE 'Asia/Tokyo'"
ANYWHERE = """round(n)|rounded(n)|round(2.5) + id|round(n, 0)|n::int|at AT TIME ZONE 'asia/tokyo'|at AT TIME ZONE zone|local AT TIME ZONE zone
    |timezone('Japan', at)|date_trunc('day', at, zone)|(local || ' ' || zone)::timestamptz|timestamptz '2030-01-01 05:00 Asia/Tokyo' > at
    |make_timestamptz(2030, 1, 1, id % 24, 0, 0, zone)|date_add(at, interval '1 month', zone)|('{"' || local || ' ' || zone || '"}')::timestamptz[]
    |('[' || local || ' ' || zone || ',)')::tstzrange|at AT TIME ZONE ('Asia/' || 'Tokyo')|at AT TIME ZONE zone::varchar(20)
    |(SELECT x FROM jsonb_to_record(jsonb_build_object('x', local || ' ' || zone)) r (x timestamptz))"""
IN_TOKYO = """at::text|at::date|at::time|extract(hour FROM at)|to_char(at, 'HH24 TZ OF')|to_jsonb(at)|ARRAY[at]::text|concat(at, 'x')|local::timestamptz
    |at + interval '1 month'|date_trunc('day', at)|at > local - interval '6 hours'|tstzrange(at, NULL)::text|to_timestamp(local::text, 'YYYY-MM-DD HH24')
    |row_to_json(t)::text|format('%s', at)|make_timestamptz(2030, 1, 1, id % 24, 0, 0)|age(at, '2029-01-31 18:00Z')|local::text::timestamptz
    |jsonb_agg(at) OVER (ORDER BY id)|count(*) OVER (ORDER BY at RANGE interval '1 month' PRECEDING)|at > '2030-01-31 05:00'
    |generate_series(at, at + interval '900 hours', interval '1 month')|at AT LOCAL|at > date '2030-01-31'"""


def split(expressions):
    return [each.strip().replace("\0", "||") for each in expressions.replace("||", "\0").split("|")]


def expect(what, holds):
    print("ok " if holds else "BAD", what)
    problems.extend([] if holds else [what])


def rows(db, text):
    got = answer(db, text)
    return got if isinstance(got, str) else Counter(map(tuple, got))


def connect(to):
    return to.connect(options="-c statement_timeout=60s", prepare_threshold=None)


def change(low, in_postgres="sp"):
    for db, schema in (connect(cluster), "s"), *((oracle, each) for each in in_postgres):
        db.execute(f"""DELETE FROM {schema}.t WHERE id % 7 = {low % 7}; INSERT INTO {schema}.t SELECT g, g + 0.5,
            timestamptz '2030-01-30 12:00Z' + g % 3 * interval '670 hours' + g * interval '1 hour', timestamp '2030-01-30 12:00' + g * interval '1 hour',
            (ARRAY['Asia/Tokyo', 'Europe/Paris'])[g % 2 + 1] FROM generate_series({low}, {low + 19}) g""")


def define(prefix):
    db = connect(cluster)
    for zone, expressions in ("SET TIME ZONE 'UTC'", ANYWHERE), (TOKYO, IN_TOKYO):
        queries = [f"SELECT id, {each} AS v FROM s.t" for each in split(expressions)]
        queries += ["TABLE plain", "SELECT id, round(n) AS v FROM p.t", "SELECT round(0.5)", "SELECT sum(v) FROM of_s"]
        for query in queries:
            name = f"{prefix}{len(views)}"
            db.execute(zone)
            if refusal := answer(db, f"CREATE MATERIALIZED VIEW {name} AS {query}"):
                print(query, refusal)
            else:
                views[name] = zone, query


def compare(when, to, is_raised):
    db, wrong = connect(to), []
    judge = db if is_raised else oracle
    for name, (zone, query) in views.items():
        for each in db, oracle:
            each.execute(zone)
        answer(db, f"REFRESH MATERIALIZED VIEW {name}")
        for text in f"TABLE {name}", query:
            if (got := rows(db, text)) != (wanted := rows(judge, query)):
                odd = (got, wanted) if str in (type(got), type(wanted)) else (got - wanted, wanted - got)
                wrong.append(f"\n  {text[:12]}: {zone}; {query}: {str(odd[0])[:90]}, not {str(odd[1])[:90]}")
    expect(f"{when}: {len(wrong)} answers of {len(views)} views differ{''.join(wrong[:8])}", not wrong)


def subscribe(view, after="", total=()):
    db, total = connect(cluster), Counter(total)
    try:
        with db.cursor().copy(f"COPY (SUBSCRIBE {view} {after}) TO STDOUT") as lines:
            frontiers = 0
            for frontier, count, *row in lines.rows():
                if count != "0":
                    total[tuple(each.encode() for each in row)] += int(count)
                elif (frontiers := frontiers + 1) == 2:
                    after = f"AFTER '{frontier}'"
                    db.close()
                    break
    except psycopg.Error as error:
        if error.sqlstate:
            return error.sqlstate, None
    return after, total


later = subprocess.check_output(["scripts/next-release", SCRATCH / "next"], text=True).strip()
server, cluster = Postgres(settings=["fsync=off"]), Cluster("--sources", "s", "--workers", "2")
oracle, views, problems = server.connect(prepare_threshold=None), {}, []
oracle.execute("CREATE SCHEMA s; CREATE SCHEMA p; CREATE PUBLICATION p FOR TABLES IN SCHEMA p")
for db, schema in (connect(cluster), "s"), (oracle, "s"), (oracle, "p"):
    db.execute(f"CREATE TABLE {schema}.t (id int PRIMARY KEY, n numeric, at timestamptz, local timestamp, zone text)")
change(1)
connect(cluster).execute(f"CREATE SOURCE p FROM POSTGRES (primary '{server.url}', publication 'p')")
for db, kind in (connect(cluster), "MATERIALIZED VIEW"), (oracle, "VIEW"):
    db.execute("CREATE FUNCTION rounded(n numeric) RETURNS numeric LANGUAGE sql RETURN round(n)")
    db.execute("CREATE VIEW plain AS SELECT round(n), at::text FROM s.t")
    for source in "sp":
        db.execute(f"CREATE {kind} of_{source} AS SELECT id, round(n) AS v FROM {source}.t")
for view in "of_s", "of_p":
    connect(cluster).execute(
        f"CREATE SINK {view} FROM {view} INTO POSTGRES (url '{server.url}', table 'copy_{view}', key (id))"
    )
define("early")
compare("at first", cluster, False)

cluster.launcher = later
cluster.freshet("restart", "--keep-version")
define("late")
change(21)
compare("on the later build", cluster, False)
cluster.freshet("backup", "--to", str(SCRATCH / "before"))
closed = {view: subscribe(view) for view in ("of_s", "of_p")}
print(cluster.freshet("versions", "--raise"))
compare("after the raise", cluster, True)
for view in closed:
    wanted, (ending, total) = rows(connect(cluster), f"TABLE {view}"), subscribe(view, *closed[view])
    expect(f"a subscriber of {view} gets the difference, or 72000: {ending}", ending == "72000" or total == wanted)
    expect("its sink follows", until(lambda v=view, w=wanted: rows(oracle, f"TABLE copy_{v}") == w, 60))
change(41, "p")  # PostgreSQL's s stays as the first backup has it.
compare("after more writes", cluster, True)
cluster.freshet("backup", "--to", str(SCRATCH / "after"))
cluster.freshet("restore", "--from", str(SCRATCH / "before"))
compare("with the stores from before the raise", cluster, True)

pids, cluster.launcher = [node["pid"] for node in cluster.nodes()], "./freshet"
for words in "restart", "up", "apply --workers 3", f"restore --from {SCRATCH}/before", f"backup --to {SCRATCH}/never":
    done = cluster.freshet(*words.split(), check=False)
    expect(f"the earlier build's {words} is refused: {done.stderr.strip()}", done.returncode)
cluster.launcher = later
expect("and stops no node", pids == [node["pid"] for node in cluster.nodes()])
expect(f"no log has an error: {cluster.logs_with(' ERROR ')}", not cluster.logs_with(" ERROR "))
cluster.down()

for backup, launcher in ("before", "./freshet"), ("before", later), ("after", later):
    name = f"{backup}-{len(launcher)}"
    heir = Restored("--from", str(SCRATCH / backup), name=name, launcher=launcher)
    if (backup, launcher) == ("before", later):
        heir.freshet("versions", "--raise")
    compare(f"the backup from {backup} the raise, restored by {launcher}", heir, launcher == later)
    heir.down()
try:
    Restored("--from", str(SCRATCH / "after"), name="too-old")
    expect("the earlier build refuses the later backup", False)
except RuntimeError as refusal:
    expect(f"the earlier build refuses the later backup: {refusal}", "6" in str(refusal).replace(str(SCRATCH), ""))
verdict(not problems, f"{len(problems)} problems")
