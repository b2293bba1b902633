"""Writes the tables by which Freshet orders text as the GNU C library does.

Run it from the repository's root on a machine with glibc 2.28 or later and its locales' sources. It compiles each locale
with localedef and reads the weights from the result, so no rule of the sources' language is interpreted twice.

A table has a line for each character or sequence that has weights of its own, the undefined character first. Its fields
are the code points, a bit for each level that is read backwards, and the weights of each of the four levels. Each code
point and weight is written as its difference from the one before it in that field, which makes the tables compress well.
"""

import gzip
import struct
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

OUT = Path("query/expr/src/main/resources/io/freshet/expr/locale")
LOCALES = """
    en_US en_GB en_AU en_IE en_IN en_NZ en_SG en_ZA de_DE de_AT de_CH fr_FR fr_BE fr_CH it_IT nl_NL nl_BE pt_BR pt_PT id_ID
    es_ES es_MX es_AR es_CL es_CO sv_SE fi_FI da_DK nb_NO pl_PL cs_CZ tr_TR ru_RU uk_UA ja_JP ko_KR
"""
LEVELS = 4
BACKWARD = 2
POSITION = 4


def compiled(locale):
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(["localedef", "-i", locale, "-f", "UTF-8", f"{folder}/locale"], check=True)
        return Path(folder, "locale", "LC_COLLATE").read_bytes()


class Order:
    """A compiled LC_COLLATE file's tables for multibyte strings."""

    def __init__(self, data):
        self.data = data
        count, self.rules, self.firsts, self.weights, self.rests, self.ranges = struct.unpack_from("<6I", data, 8)
        self.levels = self.integer(count)

    def integer(self, at):
        return struct.unpack_from("<i", self.data, at)[0]

    def sequences(self):
        """Each sequence of bytes that has weights, with its rule and the place of its weights in one number."""
        for first in range(1, 256):
            entry = self.integer(self.firsts + 4 * first)
            if entry > 0:
                yield bytes([first]), entry
            elif entry < 0:
                yield from self.continuations(bytes([first]), self.rests - entry)

    def continuations(self, first, at):
        while True:
            entry, length = self.integer(at), self.data[at + 4]
            rest = self.data[at + 5 : at + 5 + length]
            if entry > 0:
                yield first + rest, entry
            elif entry < 0:
                low = int.from_bytes(rest, "big")
                high = int.from_bytes(self.data[at + 5 + length : at + 5 + 2 * length], "big")
                for step in range(high - low + 1):
                    yield first + (low + step).to_bytes(length, "big"), self.integer(self.ranges + 4 * (step - entry))
            if length == 0:
                return
            at += 4 + (length * (2 if entry < 0 else 1) + 4) // 4 * 4

    def element(self, entry):
        """Its backward levels, and its weights at each level."""
        rule = self.data[self.rules + (entry >> 24) * self.levels :][: self.levels]
        if any(bool(flags & POSITION) != (level == LEVELS - 1) for level, flags in enumerate(rule)):
            raise ValueError("positions count at another level than the last")
        weights, at = [], self.weights + (entry & 0xFFFFFF)
        for _ in rule:
            length = self.data[at]
            weights.append([ord(c) for c in self.data[at + 1 : at + 1 + length].decode(errors="surrogatepass")])
            at += 1 + length
        backward = sum(1 << level for level, flags in enumerate(rule) if flags & BACKWARD)
        return backward, weights + [[]] * (LEVELS - self.levels)


def table(locale):
    order = Order(compiled(locale))
    entries = {b"": 0}
    for sequence, entry in order.sequences():
        entries.setdefault(sequence, entry)
    latest = [0] * (LEVELS + 1)

    def differences(field, numbers):
        steps = []
        for number in numbers:
            steps.append(str(number - latest[field]))
            latest[field] = number
        return " ".join(steps)

    lines = []
    for sequence, entry in sorted(entries.items()):
        backward, weights = order.element(entry)
        characters = differences(LEVELS, map(ord, sequence.decode(errors="surrogatepass")))
        lines.append(",".join([characters, str(backward), *map(differences, range(LEVELS), weights)]))
    return "\n".join(lines).encode()


def main():
    locales = LOCALES.split()
    names = {}
    with ThreadPoolExecutor() as pool:
        index = [
            f"{locale}={names.setdefault(text, locale)}\n"
            for locale, text in zip(locales, pool.map(table, locales), strict=True)
        ]
    for text, name in names.items():
        (OUT / f"{name}.gz").write_bytes(gzip.compress(text, mtime=0))
    (OUT / "glibc.properties").write_text(
        "# Each locale's table, as scripts/glibc_orders.py wrote them.\n" + "".join(index)
    )


main()
