"""Values that an order, an index or a join's key could get wrong, for scripts that compare random queries with PostgreSQL."""

import psycopg

LONG = "p" * 300
# For each column its type, values of it, and constants of other types that it can be compared with.
COLUMNS = {
    "i": ("int", "-2147483648|-1|0|1|2|255|256|2147483647", "1.5|-0.5|3000000000|1::int2|2::float8|'NaN'::numeric"),
    "b": ("bigint", "-9223372036854775808|0|1|9007199254740992|9007199254740993", "1|1e19|9007199254740992::float8"),
    "n": ("numeric", "-Infinity|-1.5|0|0.00|1|1.0|1.00|1.01|10|1e30|Infinity|NaN", "1|1::float8|1e-30|10::bigint"),
    "f": ("float8", "-Infinity|-1|-0|0|1e-300|0.1|1|Infinity|NaN", "0|0.1|0.1::float4|1::bigint"),
    "r": ("float4", "-0|0|0.1|16777216|NaN", "0.1|16777217|0.1::float8"),
    "t": ("text", f"|a|a |A|ab|a\x01|b|é|\uffff|😀|{LONG}|{LONG}a|{LONG}b", "'a '::char(3)|'a'::name|'a'::varchar"),
    "u": ('text COLLATE "en-US-x-icu"', "|a|A|á|a\u0301|ab|a b|B|z|_z", "'a' COLLATE \"C\"|'B' COLLATE \"C\""),
    "c": ("char(3)", "|a|a |a\x01|ab|b", "'a '::text|'a'::text|'a '::varchar|'a    '::char(5)"),
    "d": ("date", "-infinity|1999-12-31|2026-03-08|2026-03-09|infinity", "timestamp '2026-03-08 12:00'|timestamptz '2026-03-08 05:00Z'"),
    "z": ("timestamptz", "-infinity|1969-01-01Z|2026-03-08 05:00Z|2026-03-08 07:30Z|infinity", "date '2026-03-08'|timestamp '2026-03-08 02:30'"),
    "v": ("interval", "-1 day|0|24 hours|1 day|30 days|1 mon|1 mon -1 sec", "interval '720 hours'"),
    "o": ("bool", "t|f", "true"),
    "y": ("bytea", r"\x|\x00|\x0000|\x0001|\x01|\xff|\xff00", r"'\x80'::bytea"),
    "a": ("int[]", "{}|{1}|{1,NULL}|{1,2}|{NULL}|{2}", "ARRAY[1, 1]"),
    "j": ("jsonb", 'null|1|1.0|"a"|[]|[1]|{}|{"a": 1}|{"a": 1.0}|true', "'2'::jsonb"),
}  # fmt: skip


def value(draw, column, nulls=0.1):
    kind, values, _ = COLUMNS[column]
    return "NULL" if draw.random() < nulls else f"'{draw.choice(values.split('|'))}'::{kind.split()[0]}"


def answer(connection, text):
    try:
        result = connection.execute(text).pgresult
    except psycopg.Error as error:
        return f"{error.sqlstate or 'broken'} {str(error).splitlines()[0][:80]}"
    return [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]
