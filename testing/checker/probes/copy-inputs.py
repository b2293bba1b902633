"""P83: COPY stores what PostgreSQL stores, for random options and inputs that are cut into random messages.

The inputs are PostgreSQL's own output, half of them with a few bytes changed. Those that may meet one of the differences
that docs/reference/transactions.md lists are left out. COPY_SEED chooses other inputs.
"""

import os
import random
import re
from collections import Counter

import psycopg
from harness import Cluster, Postgres, verdict

seed = int(os.environ.get("COPY_SEED", 1))
chance = random.Random(seed)
postgres = Postgres(settings=["fsync=off"]).connect()
postgres.execute("CREATE SCHEMA a")
freshet = Cluster("--sources", "a", "--workers", "2").connect()
for side in postgres, freshet:
    side.execute("CREATE TABLE a.t (id int PRIMARY KEY, s text DEFAULT 'dflt', n numeric(6,2), u text, b bytea)")

PARTS = [*"ab ,;|\t\n\r\"'\\.N0é€", "\\N", "\\.", "NULL", "D", "\\x4", "\\101", '""']


def text():
    return None if chance.random() < 0.15 else "".join(chance.choices(PARTS, k=chance.randrange(5)))


def options():
    """Those for both directions, and those for input alone."""
    form = chance.choice(["text", "text", "csv", "csv", "csv", "binary"])
    both, only_in = [], []
    if form != "binary":
        both += [chance.choice(["DELIMITER ';'", "DELIMITER '|'"]), chance.choice(["NULL ''", "NULL 'NULL'"])]
        both += ["HEADER", "ENCODING 'WIN1252'"]
        only_in += ["DEFAULT 'D'"]
    if form == "csv":
        both += ["QUOTE ''''", "ESCAPE '\\'"]
        only_in += ["FORCE_NULL (s)", "FORCE_NOT_NULL (s, u)"]
    both = [f"FORMAT {form}", *(option for option in both if chance.random() < 0.3)]
    return ", ".join(both), ", ".join(both + [option for option in only_in if chance.random() < 0.3])


def dump(how):
    postgres.execute("TRUNCATE a.t")
    for key in range(chance.randint(1, 5)):
        number = chance.choice([None, "1.5", "-0.25", "NaN", "9999.99"])
        row = [key * 11, text(), number, text(), chance.choice([None, chance.randbytes(2)])]
        postgres.execute("INSERT INTO a.t VALUES (%s, %s, %s, %s, %s)", row)
    with postgres.cursor().copy(f"COPY a.t TO STDOUT ({how})") as stream:
        return b"".join(stream)


def spoil(data, how):
    start = data.index(b"\n") + 1 if "HEADER" in how else 0
    for _ in range(chance.randint(1, 2)):
        at = chance.randint(start, len(data))
        new = chance.choice([b"", b"\xff", b"\x00", chance.choice(PARTS).encode(), chance.choice(PARTS).encode()])
        data = data[:at] + new + data[at + chance.randrange(2) :]
    return data


def may_differ(data, how):
    if "binary" in how:
        return not data.endswith(b"\xff\xff") or data.endswith(
            b"\xff" * 5
        )  # PostgreSQL takes some files that are cut short.
    return re.search(rb"(^|[\r\n])[ ,;|\t]*[\r\n]|[\r\n][ ,;|\t]+$|(^|[\r\n])\\\.|\r\n", data)


def load(side, data, how):
    """The rows, or the error and where it was."""
    side.execute("TRUNCATE a.t")
    refusal = None
    try:
        with side.cursor().copy(f"COPY a.t FROM STDIN ({how})") as stream:
            size = chance.choice([1, 3, 1000])
            for at in range(0, len(data), size):
                stream.write(data[at : at + size])
    except psycopg.Error as error:
        # PostgreSQL counts only some of the line ends that are inside quotes.
        has_quotes = "csv" in how and re.search(rb"[\"']", data)
        place = re.search(r"column \w+" if has_quotes else r"line \d+, column \w+", error.diag.context or "")
        is_bad_value = error.sqlstate not in ("22P04", "54000")
        refusal = error.sqlstate, is_bad_value and place and place[0]
    return side.execute("SELECT id, s, n::text, u, b FROM a.t ORDER BY id").fetchall(), refusal


counts, wrong = Counter(), []
for _ in range(4000):
    written, read = options()
    data = dump(written)
    if chance.random() < 0.5:
        data = spoil(data, read)
    if may_differ(data, read):
        counts["left out"] += 1
        continue
    (rows, refusal), (expected_rows, expected) = load(freshet, data, read), load(postgres, data, read)
    counts["refused" if expected else "stored"] += 1
    # Which of two errors comes first may differ, so a place is compared only where both found the same kind of bad value.
    misplaced = refusal and expected and expected[1] and refusal[0] == expected[0] and refusal[1] != expected[1]
    if rows != expected_rows or bool(refusal) != bool(expected) or misplaced:
        wrong.append(data)
        print(f"({read}) {data}\n  gives {rows} {refusal}\n  and in PostgreSQL {expected_rows} {expected}")
verdict(not wrong, f"seed {seed}: {len(wrong)} differ, of {dict(counts)}")
