#!/usr/bin/env python3
"""Draws freshness against load as SVG, from the JSON lines that `freshet bench --json` prints.

Usage: bench/driver/plot.py journal/figures/load.jsonl > journal/figures/freshness.svg
"""

import fileinput
import json
import math

WIDTH, HEIGHT = 720, 380
LEFT, RIGHT, TOP, BOTTOM = 64, 650, 36, 326
LEAST_MS, MOST_MS = 10, 5000
PROMISE_MS = 2000
SERIES = [
    ("worst", "freshness_max_ms", "#b3541e"),
    ("p99", "freshness_p99_ms", "#1f5fa8"),
    ("median", "freshness_p50_ms", "#2e7d4f"),
]


def text(x: float, y: float, words: str, anchor: str = "middle", colour: str = "#333") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def y_of(millis: float) -> float:
    height = math.log(min(max(millis, LEAST_MS), MOST_MS) / LEAST_MS) / math.log(MOST_MS / LEAST_MS)
    return BOTTOM - height * (BOTTOM - TOP)


def draw(runs: list[dict]) -> list[str]:
    most_rate = math.ceil(max(run["commits_per_s"] for run in runs) / 20_000 - 0.05) * 20_000

    def x_of(rate: float) -> float:
        return LEFT + rate / most_rate * (RIGHT - LEFT)

    shapes = [
        text(LEFT, 20, "Milliseconds from a commit's acknowledgement to a subscriber", "start"),
        text((LEFT + RIGHT) / 2, HEIGHT - 12, "commits a second"),
    ]
    for millis in (10, 20, 50, 100, 200, 500, 1000, PROMISE_MS, 5000):
        stroke = 'stroke="#888" stroke-dasharray="5 4"' if millis == PROMISE_MS else 'stroke="#e4e4e4"'
        shapes.append(f'<path d="M{LEFT} {y_of(millis):.0f}H{RIGHT}" {stroke}/>')
        shapes.append(text(LEFT - 8, y_of(millis) + 4, f"{millis:,}", "end"))
    shapes.append(text(LEFT + 6, y_of(PROMISE_MS) - 6, "the promise", "start", "#666"))
    shapes += [text(x_of(rate), BOTTOM + 20, f"{rate:,}") for rate in range(0, most_rate + 1, 20_000)]
    for name, field, colour in SERIES:
        points = [(x_of(run["commits_per_s"]), y_of(run[field])) for run in runs]
        path = " ".join(f"{x:.0f},{y:.0f}" for x, y in points)
        shapes.append(f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="2"/>')
        shapes += [f'<circle cx="{x:.0f}" cy="{y:.0f}" r="3.5" fill="{colour}"/>' for x, y in points]
        shapes.append(text(points[-1][0] + 10, points[-1][1] + 4, name, "start", colour))
    return shapes


def main() -> None:
    with fileinput.input() as lines:
        runs = sorted(map(json.loads, lines), key=lambda run: run["rate"])
    print(
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13">'
    )
    print('<rect width="100%" height="100%" fill="white"/>', *draw(runs), "</svg>", sep="\n")


if __name__ == "__main__":
    main()
