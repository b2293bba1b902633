#!/usr/bin/env python3
"""Prints Chorus's 240 views: 60 over tables and 180 over other views, in stacks up to 10 deep.

They are drawn from a fixed seed. No two are the same query, even with their constants taken out.
"""

import math
import random
import re
from dataclasses import dataclass, replace

BASE_VIEWS, ALL_VIEWS, MAX_DEPTH = 60, 240, 10

# About how many values each dimension has.
SIZES = dict(
    country=20,
    genre=12,
    device=5,
    plan=4,
    age_band=7,
    play_hour=24,
    stars=5,
    method=4,
    decade=6,
    label=200,
    length_band=8,
    band=30,
    artist_id=20_000,
    listener_id=200_000,
    track_id=300_000,
)


@dataclass(frozen=True)
class Table:
    scan: str
    dimensions: dict[str, str]
    conditions: list[str]
    numbers: list[str]


PLAYS = Table(
    "playback.plays p",
    dict(
        device="p.device",
        country="p.country",
        track_id="p.track_id",
        listener_id="p.listener_id",
        play_hour="CAST(extract(HOUR FROM p.started_at) AS integer)",
    ),
    [
        "p.state = 'playing'",
        "p.state = 'skipped'",
        "p.state <> 'skipped'",
        "p.seconds >= 30",
        "p.device IN ('car', 'speaker')",
        "p.seconds BETWEEN 60 AND 180",
        "p.device <> 'phone'",
    ],
    ["p.seconds"],
)
RATINGS = Table(
    "playback.ratings r",
    dict(stars="r.stars", track_id="r.track_id", listener_id="r.listener_id"),
    ["r.stars >= 4", "r.stars < 3", "r.stars <> 3"],
    ["r.stars"],
)
PAYMENTS = Table(
    "members.payments y",
    dict(method="y.method", listener_id="y.listener_id"),
    ["y.state = 'settled'", "y.state <> 'refused'", "y.cents > 1200", "y.method <> 'card'"],
    ["y.cents"],
)
TRACKS = Table(
    "library.tracks t",
    dict(genre="t.genre", artist_id="t.artist_id", decade="t.year / 10", length_band="t.seconds / 60"),
    ["t.explicit", "NOT t.explicit", "t.year >= 2015", "t.seconds > 240", "t.genre IN ('jazz', 'folk')"],
    ["t.seconds", "t.year"],
)
ARTISTS = Table("library.artists a", dict(label="a.label"), ["a.label <= 50", "a.name LIKE '%7'"], [])
LISTENERS = Table(
    "members.listeners l",
    dict(plan="l.plan", age_band="l.age / 10", country="l.country"),
    ["l.plan <> 'free'", "l.age < 30", "l.plan = 'family'"],
    ["l.age"],
)

# A fact table, then each table that it is joined to, with the condition.
OF_TRACK, OF_ARTIST, OF_LISTENER = "t.id = {}.track_id", "a.id = t.artist_id", "l.id = {}.listener_id"
JOINS = [
    ("plays", PLAYS, []),
    ("plays", PLAYS, [(TRACKS, OF_TRACK)]),
    ("plays", PLAYS, [(LISTENERS, OF_LISTENER)]),
    ("plays", PLAYS, [(TRACKS, OF_TRACK), (ARTISTS, OF_ARTIST)]),
    ("plays", PLAYS, [(TRACKS, OF_TRACK), (LISTENERS, OF_LISTENER)]),
    ("ratings", RATINGS, []),
    ("ratings", RATINGS, [(TRACKS, OF_TRACK)]),
    ("ratings", RATINGS, [(TRACKS, OF_TRACK), (LISTENERS, OF_LISTENER)]),
    ("payments", PAYMENTS, []),
    ("payments", PAYMENTS, [(LISTENERS, OF_LISTENER)]),
    ("tracks", TRACKS, [(ARTISTS, OF_ARTIST)]),
    ("listeners", LISTENERS, []),
]

# What a key leads to: its table, and that table's dimensions.
LOOKUPS = dict(track_id=TRACKS, artist_id=ARTISTS, listener_id=LISTENERS)


@dataclass(frozen=True)
class View:
    """Every view has its keys, which are unique, and then two whole numbers, m1 and m2."""

    topic: str
    keys: tuple[str, ...]
    query: str
    depth: int = 1
    name: str = ""

    def size(self) -> int:
        return math.prod(SIZES[key] for key in self.keys)


def listed(*parts) -> str:
    return ", ".join(item for part in parts for item in ([part] if isinstance(part, str) else part))


def measure(tables: list[Table], dice: random.Random) -> str:
    number = dice.choice([number for table in tables for number in table.numbers])
    condition = dice.choice(dice.choice(tables).conditions)
    small = [sql for table in tables for key, sql in table.dimensions.items() if SIZES[key] <= 200]
    return dice.choice(
        [
            f"sum({number})",
            f"sum({number})",
            f"max({number})",
            f"min({number})",
            f"count(*) FILTER (WHERE {condition})",
            f"sum(CASE WHEN {condition} THEN {number} ELSE 0 END)",
            f"count(DISTINCT {dice.choice(small)})",
            f"sum({number}) / count(*)",
        ]
    )


def over_tables(dice: random.Random) -> View | None:
    topic, fact, joins = dice.choice(JOINS)
    tables = [fact] + [table for table, _ in joins]
    dimensions = {key: sql for table in reversed(tables) for key, sql in table.dimensions.items()}
    keys = tuple(dice.sample(sorted(dimensions), min(len(dimensions), dice.choice([1, 2, 2, 3]))))
    if any(set(keys).isdisjoint(table.dimensions) for table in tables[-1:]):
        return None
    conditions = dice.sample([c for table in tables for c in table.conditions], dice.choice([0, 1, 1, 2]))
    source = " ".join([fact.scan] + [f"JOIN {table.scan} ON {on.format(fact.scan[-1])}" for table, on in joins])
    columns = [f"{dimensions[key]} AS {key}" for key in keys]
    where = f"\nWHERE {' AND '.join(conditions)}" if conditions else ""
    view = View(
        topic,
        keys,
        f"SELECT {listed(columns, 'count(*) AS m1')}, {measure(tables, dice)} AS m2\n"
        f"FROM {source}{where}\nGROUP BY {listed(dimensions[key] for key in keys)}",
    )
    return view if view.size() <= 400_000 else None


def fold(column: str, dice: random.Random) -> str:
    return dice.choice(
        [
            f"CAST(sum({column}) AS bigint)",
            f"CAST(sum({column}) AS bigint)",
            f"max({column})",
            f"min({column})",
            f"count(*) FILTER (WHERE {column} > 5)",
        ]
    )


def roll_up(v: View, _: View, dice: random.Random) -> View | None:
    if len(v.keys) < 2:
        return None
    keys = tuple(dice.sample(v.keys, len(v.keys) - 1))
    return View(
        "rollup",
        keys,
        f"SELECT {listed(keys)}, {fold('m1', dice)} AS m1, {fold('m2', dice)} AS m2\n"
        f"FROM {v.name} GROUP BY {listed(keys)}",
    )


def look_up(v: View, _: View, dice: random.Random) -> View | None:
    key = next((key for key in v.keys if key in LOOKUPS), None)
    if key is None:
        return None
    table = LOOKUPS[key]
    added, sql = dice.choice(sorted(table.dimensions.items()))
    kept = [other for other in v.keys if other not in (key, added)]
    groups = [f"v.{other}" for other in kept] + [sql]
    return View(
        "by_" + added,
        (*kept, added),
        f"SELECT {listed(groups)} AS {added}, {fold('v.m1', dice)} AS m1, {fold('v.m2', dice)} AS m2\n"
        f"FROM {v.name} v JOIN {table.scan} ON {table.scan[-1]}.id = v.{key} GROUP BY {listed(groups)}",
    )


def top(v: View, _: View, dice: random.Random) -> View | None:
    ranked = max(v.keys, key=SIZES.get)
    if SIZES[ranked] < 12:
        return None
    others = [key for key in v.keys if key != ranked]
    partition = f"PARTITION BY {listed(others)} " if others else ""
    order = dice.choice(["m1 DESC", "m2 DESC", "m2 DESC, m1", "m1 + m2 DESC"])
    return View(
        "top",
        v.keys,
        f"SELECT {listed(v.keys)}, m1, m2 FROM (\n"
        f"  SELECT {listed(v.keys)}, m1, m2, row_number() OVER ({partition}ORDER BY {order}, {ranked}) AS place\n"
        f"  FROM {v.name}) ranked\nWHERE place <= {8 if SIZES[ranked] < 100 else 100}",
    )


def histogram(v: View, _: View, dice: random.Random) -> View | None:
    if v.size() < 1000 or "band" in v.keys:
        return None
    kept = tuple(key for key in v.keys if SIZES[key] < 100)[:1]
    band = dice.choice(["least(m1 / 5, 30)", "least(m2 / 50, 30)", "length(CAST(m1 + m2 AS text))"])
    return View(
        "spread",
        (*kept, "band"),
        f"SELECT {listed(kept, band)} AS band, count(*) AS m1, {fold('m2', dice)} AS m2\n"
        f"FROM {v.name} GROUP BY {listed(kept, band)}",
    )


def share(v: View, _: View, dice: random.Random) -> View | None:
    if len(v.keys) < 2 or v.size() > 300:
        return None
    key, column = dice.choice(v.keys), dice.choice(["m1", "m2"])
    return View(
        "share",
        v.keys,
        f"SELECT {listed(f'v.{each}' for each in v.keys)}, v.m1, 100 * v.{column} / (t.total + 1) AS m2\n"
        f"FROM {v.name} v JOIN (SELECT {key}, CAST(sum({column}) AS bigint) AS total FROM {v.name} "
        f"GROUP BY {key}) t ON t.{key} = v.{key}",
    )


def compare(v: View, w: View, dice: random.Random) -> View | None:
    # Each row of w meets a few rows of v at most.
    if not set(w.keys) <= set(v.keys) or v.size() > 25 * w.size():
        return None
    kind = dice.choice(["JOIN", "LEFT JOIN"])
    number = dice.choice(
        ["abs(v.m2 - coalesce(w.m2, 0))", "v.m2 / (coalesce(w.m1, 0) + 1)", "greatest(v.m2, coalesce(w.m1, 0))"]
    )
    return View(
        "versus",
        v.keys,
        f"SELECT {listed(f'v.{key}' for key in v.keys)}, v.m1, {number} AS m2\n"
        f"FROM {v.name} v {kind} {w.name} w ON {' AND '.join(f'w.{key} = v.{key}' for key in w.keys)}",
    )


def among(v: View, w: View, dice: random.Random) -> View | None:
    shared = [key for key in v.keys if key in w.keys]
    if not shared:
        return None
    key = max(shared, key=SIZES.get)
    test = dice.choice(["EXISTS", "NOT EXISTS"]) if SIZES[key] > 1000 else "EXISTS"
    return View(
        "among",
        v.keys,
        f"SELECT {listed(v.keys)}, m1, m2 FROM {v.name} v\n"
        f"WHERE {test} (SELECT 1 FROM {w.name} w WHERE w.{key} = v.{key} AND w.m1 > {2 if 'NOT' in test else 0})",
    )


def combine(v: View, w: View, dice: random.Random) -> View | None:
    keys = tuple(key for key in v.keys if key in w.keys)
    if not keys:
        return None
    return View(
        "combined",
        keys,
        f"SELECT {listed(keys)}, {fold('m1', dice)} AS m1, {fold('m2', dice)} AS m2 FROM (\n"
        f"  SELECT {listed(keys)}, m1, m2 FROM {v.name}\n"
        f"  UNION ALL SELECT {listed(keys)}, m1, m2 FROM {w.name}) both_sides\nGROUP BY {listed(keys)}",
    )


ON_TWO = [compare, among, combine]
OPERATIONS = [roll_up, look_up, top, histogram, share] + ON_TWO


def over_views(views: list[View], dice: random.Random) -> View | None:
    # Deep views are likelier to be built on, so that the stacks grow tall.
    candidates = [view for view in views if view.depth < MAX_DEPTH]
    v = dice.choices(candidates, [view.depth for view in candidates])[0]
    w = dice.choice([view for view in candidates if view != v])
    operation = OPERATIONS[len(views) % len(OPERATIONS)]
    view = operation(v, w, dice)
    return view and replace(view, depth=1 + max(v.depth, w.depth if operation in ON_TWO else 0))


def main() -> None:
    dice = random.Random(1)
    views: list[View] = []
    shapes: set[str] = set()
    while len(views) < ALL_VIEWS:
        view = over_tables(dice) if len(views) < BASE_VIEWS else over_views(views, dice)
        shape = view and re.sub(r"'[^']*'|\b\d+\b", "?", view.query)
        if view and shape not in shapes:
            shapes.add(shape)
            views.append(replace(view, name=f"{view.topic}_{len(views) + 1:03}"))
            print(f"-- depth {view.depth}\nCREATE MATERIALIZED VIEW {views[-1].name} AS\n{view.query};\n")


main()
