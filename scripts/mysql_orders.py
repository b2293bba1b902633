"""Writes the tables by which Freshet compares text as MySQL does: mysql_orders.py CLIENT_COMMAND...

Run it from the repository's root, with the command of a `mysql` client that is logged in to any server. A table has a line for each
code point, with the weights that WEIGHT_STRING gives it. Each is written as its difference from the last one in the same place, which
makes the tables compress well. A character that the collation's character set lacks comes after all others.
"""

import gzip
import subprocess
import sys
from pathlib import Path

FOLDER = Path("query/expr/src/main/resources/io/freshet/expr/locale")
COLLATIONS = [
    "utf8mb4_0900_ai_ci",
    "utf8mb4_general_ci",
    "utf8mb4_unicode_ci",
    "utf8mb4_unicode_520_ci",
    "latin1_swedish_ci",
    "latin1_bin",
    "ascii_general_ci",
]
QUERY = """SET cte_max_recursion_depth = 2000000;
    WITH RECURSIVE points(p) AS (SELECT 0 UNION ALL SELECT p + 1 FROM points WHERE p < 1114111)
    SELECT HEX(WEIGHT_STRING(c COLLATE {collation})), HEX(c) FROM (
      SELECT p, CONVERT(CONVERT(UNHEX(LPAD(HEX(IF(p BETWEEN 55296 AND 57343, 65533, p)), 8, '0')) USING utf32) USING {charset}) c
      FROM points) characters ORDER BY p"""

for collation in COLLATIONS:
    charset = collation.split("_")[0]
    query = QUERY.format(collation=collation, charset=charset)
    answer = subprocess.run([*sys.argv[1:], "-NBe", query], check=True, capture_output=True, text=True).stdout
    digits, latest, lines = 4 if charset == "utf8mb4" else 2, {}, []
    for point, row in enumerate(answer.splitlines()):
        text, stored = row.split("\t")
        weights = [int(text[at : at + digits], 16) for at in range(0, len(text), digits)]
        if stored == "3F" and point != ord("?"):
            weights = [0x100 + (point >> 16), point & 0xFFFF]
        lines.append(" ".join(str(weight - latest.get(place, 0)) for place, weight in enumerate(weights)))
        latest.update(enumerate(weights))
    (FOLDER / f"{collation}.gz").write_bytes(gzip.compress("".join(f"{line}\n" for line in lines).encode(), mtime=0))
