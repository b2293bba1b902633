#!/usr/bin/env python3
"""Times a backup into SeaweedFS on this machine, beside plain uploads of the same bytes with curl.

Run it from the checkout, with `weed` on the path. Each source gets a table of orders, of which a few customers have most.
The plain uploads are one request, and then eight side by side. The backup's time is the whole command's, and includes its read-back.
"""

import argparse
import base64
import contextlib
import itertools
import os
import subprocess
import tempfile
import time
import xml.etree.ElementTree as ElementTree
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("millions", type=int, help="of rows")
parser.add_argument("--sources", type=int, default=3, help="among which the rows are dealt")
parser.add_argument("--port", type=int, default=19000, help="the first of 1,000 ports")
parser.add_argument("--rounds", type=int, default=3)
parser.add_argument("--launcher", action="append", help="of a build whose backup to time; the default is ./freshet")
parser.add_argument("--restore", action="store_true", help="then restore the last backup, and compare its rows")
args = parser.parse_args()

BUCKET = f"http://127.0.0.1:{args.port + 900}/backups"
os.environ.update(
    AWS_ENDPOINT_URL=BUCKET.removesuffix("/backups"),
    AWS_REGION="us-east-1",
    AWS_ACCESS_KEY_ID="bench",
    AWS_SECRET_ACCESS_KEY="bench-secret",
    AWS_EC2_METADATA_DISABLED="true",
)
TABLE = """CREATE TABLE {}.orders
    (id bigint PRIMARY KEY, customer int, amount numeric(10, 2), status text, placed timestamptz, code text)"""
ROWS = """INSERT INTO {}.orders SELECT n, (power((n * 2654435761 % 4294967291)::float8 / 4294967291, 4) * 1e6)::int, n * 7919 % 50021 / 100.0,
    CASE n % 10 WHEN 0 THEN 'new' WHEN 1 THEN 'paid' ELSE 'delivered' END, timestamptz '2026-01-01' + n * interval '0.3 s', left(md5(n::text), 8)
    FROM generate_series({}::bigint, {}) n"""
TOTALS = "SELECT count(*), sum(id), sum(customer), sum(amount), max(placed), min(code) FROM {}.orders"
BATCH = 250_000
SOURCES = [f"shop{number}" for number in range(args.sources)]


def run(*words: object) -> str:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    assert done.returncode == 0, f"{words[:3]} failed: {done.stdout}{done.stderr}"
    return done.stdout.strip()


def curl(*words: object) -> str:
    signed = "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "bench:bench-secret"
    return run("curl", "-sSf", "--noproxy", "*", *signed, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *words)


def sql(cluster: Path, text: str) -> str:
    return run("psql", (cluster / "url").read_text().strip(), "-Atc", text)


def start_bucket(folder: Path) -> subprocess.Popen:
    folder.mkdir()
    ports = "s3.port s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc"
    options = [f"-{name}={args.port + 900 + i}" for i, name in enumerate(ports.split())]
    options += [
        "-ip=127.0.0.1",
        "-ip.bind=127.0.0.1",
        "-master.telemetry=false",
        "-volume.max=64",
        "-s3",
        "-s3.port.iceberg=0",
    ]
    log = (folder / "log").open("w")
    return subprocess.Popen(["weed", "server", f"-dir={folder}", *options], stdout=log, stderr=log, cwd=folder)


def make_bucket() -> None:
    """Returns once it takes objects."""
    for _ in range(200):
        with contextlib.suppress(AssertionError):
            curl("-X", "PUT", BUCKET)
        with contextlib.suppress(AssertionError):
            curl("-T", __file__, f"{BUCKET}/first")
            return
        time.sleep(0.5)
    raise SystemExit("SeaweedFS takes no object")


def objects(prefix: str) -> list[str]:
    listing = ElementTree.fromstring(curl(f"{BUCKET}?list-type=2&max-keys=10000&prefix={prefix}"))
    assert listing.findtext("{*}IsTruncated") == "false", "there are too many objects"
    return [f"{BUCKET}/{key.text}" for key in listing.findall("{*}Contents/{*}Key")]


def upload(files: list[Path], prefix: str) -> float:
    os.sync()
    began = time.monotonic()
    with ThreadPoolExecutor(len(files)) as threads:
        list(threads.map(lambda file: curl("-T", file, f"{BUCKET}/{prefix}/{file.name}"), files))
    return time.monotonic() - began


def busy_seconds() -> float:
    user, nice, system = Path("/proc/stat").read_text().split()[1:4]
    return (int(user) + int(nice) + int(system)) / os.sysconf("SC_CLK_TCK")


def measure(launcher: str, scratch: Path, prefix: str) -> None:
    words = "backup", f"--dir={scratch}/cluster", f"--to=s3://backups/{prefix}", f"--key-file={scratch}/key"
    curl("-X", "DELETE", BUCKET)
    make_bucket()
    os.sync()
    began, busy = time.monotonic(), busy_seconds()
    _, status, used = os.wait4(subprocess.Popen([launcher, *words], stdout=subprocess.DEVNULL).pid, 0)
    seconds, busy = time.monotonic() - began, busy_seconds() - busy
    assert status == 0, "the backup failed"
    whole, eighths = scratch / "whole", [scratch / f"eighth-{i}" for i in range(8)]
    with whole.open("wb") as out:
        for url in objects(prefix):
            curl("-o", scratch / "object", url)
            out.write((scratch / "object").read_bytes())
    size = whole.stat().st_size
    one = upload([whole], f"plain-{prefix}")
    with whole.open("rb") as source:
        for eighth in eighths:
            eighth.write_bytes(source.read(size // 8 + 1))
    eight = upload(eighths, f"plain-{prefix}")
    for file in whole, *eighths:
        file.unlink()
    print(
        f"{launcher}: {size >> 20} MiB in {seconds:.1f} s, with {used.ru_utime + used.ru_stime:.0f} of the machine's {busy:.0f} s of CPU"
        f" and {used.ru_maxrss >> 10} MiB resident. Plain: {one:.1f} s ({one / seconds:.2f} of its speed), in eight {eight:.1f} s",
        flush=True,
    )


def insert(cluster: Path, text: str) -> None:
    while True:
        try:
            sql(cluster, text)
            return
        except AssertionError as refusal:
            if "Try again later" not in str(refusal):
                raise
            time.sleep(1)


def load(cluster: Path) -> None:
    for source in SOURCES:
        sql(cluster, TABLE.format(source))
    batches = zip(itertools.cycle(SOURCES), range(1, args.millions * 10**6, BATCH))
    inserts = [ROWS.format(source, first, first + BATCH - 1) for source, first in batches]
    with ThreadPoolExecutor(3 * len(SOURCES)) as threads:
        list(threads.map(lambda text: insert(cluster, text), inserts))


def totals_of(cluster: Path) -> list[str]:
    return [sql(cluster, TOTALS.format(source)) for source in SOURCES]


def main(scratch: Path, cleanups: contextlib.ExitStack) -> None:
    cluster = scratch / "cluster"
    (scratch / "key").write_bytes(base64.b64encode(os.urandom(32)))
    server = start_bucket(scratch / "bucket")
    cleanups.callback(lambda: (server.kill(), server.wait()))
    make_bucket()
    cleanups.callback(subprocess.run, ["./freshet", "down", "--dir", cluster], capture_output=True)
    run("./freshet", "up", "--dir", cluster, "--port", args.port, "--sources", ",".join(SOURCES))
    began = time.monotonic()
    load(cluster)
    print(f"Loaded {args.millions} million rows in {time.monotonic() - began:.0f} s", flush=True)
    for number, launcher in enumerate((args.launcher or ["./freshet"]) * args.rounds):
        prefix = f"round-{number}-"
        measure(launcher, scratch, prefix)
    if args.restore:
        totals, restored = totals_of(cluster), scratch / "restored"
        run("./freshet", "down", "--dir", cluster)
        run("rm", "-r", cluster)
        cleanups.callback(subprocess.run, ["./freshet", "down", "--dir", restored], capture_output=True)
        began = time.monotonic()
        source = f"--from=s3://backups/{prefix}", f"--key-file={scratch}/key"
        run("./freshet", "restore", "--new-history", "--dir", restored, "--port", args.port, *source)
        print(f"Restored in {time.monotonic() - began:.0f} s", flush=True)
        assert totals_of(restored) == totals, "the restored rows differ"


with tempfile.TemporaryDirectory(prefix="freshet-backup-") as folder, contextlib.ExitStack() as stack:
    main(Path(folder), stack)
