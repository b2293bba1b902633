"""A virtual generated column of MySQL has the value that its last writer's settings gave, and not that which a reader gets.

Promise: values are MySQL's own, or the column is left out (P296).
Steps: for each expression, copy a row, update another of its columns from a session with one other setting, and compare with a new session.
Expected: the same value, or 42703.
Got: nine of 14 virtual columns differed, such as the date of a text with an offset, which was a day off.
"""

from harness import Cluster, attempt, verdict
from mysqls import Mysql

CASES = [
    ("date AS (date(stamp))", "time_zone = '+13:00'"),
    ("varchar(20) AS (dayname(day))", "lc_time_names = 'de_DE'"),
    ("int AS (week(day))", "default_week_format = 3"),
    ("int AS (extract(week FROM day))", "default_week_format = 3"),
    ("varchar(40) AS (concat(n / 3))", "div_precision_increment = 8"),
    ("decimal(30, 20) AS (n / 3)", "div_precision_increment = 20"),
    ("datetime AS (cast(iso AS datetime))", "time_zone = '+13:00'"),
    ("datetime AS (iso)", "time_zone = '+13:00'"),
    ("date AS (date(doc ->> '$.at'))", "time_zone = '+13:00'"),
    ("datetime AS (json_value(doc, '$.at' RETURNING datetime))", "time_zone = '+13:00'"),
    ("int AS (char_length(code))", "sql_mode = 'PAD_CHAR_TO_FULL_LENGTH'"),
    ("datetime AS (fine)", "sql_mode = 'TIME_TRUNCATE_FRACTIONAL'"),
    ("varchar(64) AS (hex(aes_encrypt(code, 'key')))", "block_encryption_mode = 'aes-256-ecb'"),
    ("int AS (n + 1)", "time_zone = '+13:00'"),
]
PLAIN = "id int PRIMARY KEY, other int, n int, day date, stamp timestamp, fine datetime(6), code char(8), iso varchar(40), doc json"
ROW = """1, 0, 1, '2021-01-01', '2021-01-01 20:00', '2021-01-01 20:00:00.7', 'ab', '2021-01-01T20:00:00+00:00',
         '{"at": "2021-01-01T20:00:00+00:00"}', DEFAULT"""

server, tables = Mysql(), {}
for number, (column, setting) in enumerate(CASES):
    for kind in "VIRTUAL", "STORED":
        table = f"{kind.lower()}_{number}"
        server.rows(f"CREATE TABLE {table} ({PLAIN}, g {column} {kind})", f"INSERT INTO {table} VALUES ({ROW})")
        tables[table] = f"{column} {kind}", setting
freshet = Cluster("--sources", "").connect(options="-c statement_timeout=120s")
freshet.execute(f"CREATE SOURCE m FROM MYSQL (primary '{server.url}')")
wrong = set()
for step in "SELECT 1", "UPDATE {} SET other = 1", "OPTIMIZE TABLE {}", "CREATE INDEX i ON {} (other) ALGORITHM = COPY":
    for table, (_, setting) in tables.items():
        server.rows(f"SET {setting}", step.format(table))
    for table, (column, setting) in tables.items():
        got, right = attempt(freshet, f"SELECT g::text FROM m.{table}"), server.rows(f"SELECT g FROM {table}")
        if got != right and column not in wrong and not str(got).startswith("42703"):
            print(f"{column} after {step[:8]} under {setting}: {got}, and MySQL has {right}")
            wrong.add(column)
verdict(not wrong, f"{len(wrong)} of {len(tables)} generated columns differ from MySQL's")
