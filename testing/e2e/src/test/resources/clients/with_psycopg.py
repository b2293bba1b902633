"""Uses a gateway as a psycopg program would. The argument is its URL. A wrong answer fails an assertion."""

import datetime as dt
import sys
import threading
import uuid
from decimal import Decimal

import psycopg
from psycopg import errors
from psycopg.types import TypeInfo
from psycopg.types.json import Jsonb

PAST_THE_PREPARE_THRESHOLD = 8


def ids(conn):
    return [row[0] for row in conn.execute("SELECT id FROM orders.py ORDER BY id")]


def insert(conn, key):
    conn.execute("INSERT INTO orders.py (id) VALUES (%s)", [key])


def values_survive_in_text_and_binary(conn):
    moment = dt.datetime(2024, 2, 29, 1, 2, 3, 4)
    values = [None, True, 7, 2**40, 2**70, 0.1, Decimal("-1.50"), b"\0\xff", uuid.UUID(int=5), [1, None, 3]]
    values += [moment, moment.replace(tzinfo=dt.UTC), moment.date(), dt.timedelta(days=1, seconds=2)]
    for binary in False, True:
        for value in values:
            assert conn.execute("SELECT %s", [value], binary=binary).fetchone() == (value,), value
        row = conn.execute("SELECT %s, %s", ["naïve 'x'", Jsonb({"a": [1]})], binary=binary).fetchone()
        assert row == ("naïve 'x'", {"a": [1]})


def statements_are_prepared_and_batched(conn):
    for key in range(PAST_THE_PREPARE_THRESHOLD):
        insert(conn, key)
    with conn.cursor() as cursor:
        cursor.executemany("UPDATE orders.py SET note = %s WHERE id = %s", [("a", 1), ("b", 2), ("c", 99)])
        assert cursor.rowcount == 2
    assert conn.execute("SELECT count(note) FROM orders.py WHERE id = ANY(%s)", [[1, 2, 3]]).fetchone() == (2,)
    conn.rollback()
    assert ids(conn) == []


def transactions_nest(conn):
    with conn.transaction():
        insert(conn, 1)
        try:
            with conn.transaction():
                insert(conn, 2)
                insert(conn, 1)
        except errors.UniqueViolation:
            insert(conn, 3)
        with conn.transaction():
            insert(conn, 4)
            with conn.transaction():
                insert(conn, 5)
                raise psycopg.Rollback
    assert ids(conn) == [1, 3, 4]


def a_pipeline_commits_as_one(conn):
    with conn.pipeline(), conn.transaction():
        for key in range(100):
            insert(conn, key)
    assert ids(conn) == list(range(100))


def copy_goes_both_ways_and_a_cursor_scrolls_on(conn):
    rows = [(key, f"tab\t{key}") for key in range(500)]
    with conn.cursor().copy("COPY orders.py FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)
    with conn.cursor().copy("COPY (SELECT * FROM orders.py ORDER BY id) TO STDOUT (FORMAT binary)") as copy:
        copy.set_types(["int4", "text"])
        assert list(copy.rows()) == rows
    with conn.cursor("server_side") as cursor:
        assert list(cursor.execute("SELECT * FROM orders.py WHERE id >= %s ORDER BY id", [0])) == rows


def a_view_shows_the_connections_own_write(conn):
    insert(conn, 1)
    conn.commit()
    commit = conn.info.parameter_status("freshet.last_commit")
    conn.execute("SELECT set_config('freshet.min_frontier', %s, false)", [commit])
    assert conn.execute("SELECT n FROM py_count").fetchone() == (1,)


def types_can_be_looked_up(conn):
    assert TypeInfo.fetch(conn, "numeric").array_oid == 1231
    assert TypeInfo.fetch(conn, "hstore") is None


def a_query_can_be_cancelled(conn):
    ended = threading.Event()

    def cancel():
        while not ended.wait(0.1):
            conn.cancel_safe()

    threading.Thread(target=cancel).start()
    try:
        conn.execute("SELECT pg_sleep(100)")
        raise AssertionError("it was not cancelled")
    except errors.QueryCanceled:
        ended.set()
        conn.close()


with psycopg.connect(sys.argv[1], autocommit=True) as admin:
    admin.execute("CREATE TABLE orders.py (id integer PRIMARY KEY, note text)")
    admin.execute("CREATE MATERIALIZED VIEW py_count AS SELECT count(*) AS n FROM orders.py")
    for case in (
        values_survive_in_text_and_binary,
        statements_are_prepared_and_batched,
        transactions_nest,
        a_pipeline_commits_as_one,
        copy_goes_both_ways_and_a_cursor_scrolls_on,
        a_view_shows_the_connections_own_write,
        types_can_be_looked_up,
        a_query_can_be_cancelled,
    ):
        admin.execute("TRUNCATE orders.py")
        with psycopg.connect(sys.argv[1]) as connection:
            case(connection)
print("ok")
