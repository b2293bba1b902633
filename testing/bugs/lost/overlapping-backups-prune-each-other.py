"""Backups to one prefix of a bucket that overlap in time delete each other, and the earlier ones too.

Promise: `backup --keep N` leaves the cluster's latest N (P371).
Steps: take three backups at once with `--keep 1`, a few times over, into a SeaweedFS of the script's own.
Expected: the latest is still there.
Got: each command succeeded and deleted all but its own, so that none was left.
"""

import base64
import json
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.request import ProxyHandler, Request, build_opener

from harness import PORT, SCRATCH, Cluster, _cleanups, until, verdict

NAMES = "s3.port filer.port master.port master.port.grpc volume.port volume.port.grpc filer.port.grpc s3.port.grpc"
PORTS = {name: PORT + 1020 + n for n, name in enumerate(NAMES.split())}
folder, key = SCRATCH / "bucket", SCRATCH / "key"
folder.mkdir()
key.write_bytes(base64.b64encode(os.urandom(32)))
login = {"name": "test", "credentials": [{"accessKey": "key", "secretKey": "secret"}], "actions": ["Admin"]}
(folder / "s3.json").write_text(json.dumps({"identities": [login]}))
options = f"server -dir={folder} -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=64"
options += f" -s3 -s3.port.iceberg=0 -s3.config={folder}/s3.json " + " ".join(
    f"-{name}={port}" for name, port in PORTS.items()
)
server = subprocess.Popen(
    [os.environ.get("FRESHET_WEED", "weed"), *options.split()], cwd=folder, stderr=subprocess.DEVNULL
)
_cleanups.append(server.kill)
os.environ.update(
    AWS_ENDPOINT_URL=f"http://127.0.0.1:{PORTS['s3.port']}",
    AWS_REGION="us-east-1",
    AWS_ACCESS_KEY_ID="key",
    AWS_SECRET_ACCESS_KEY="secret",
    AWS_EC2_METADATA_DISABLED="true",
)


def filer(method, path):
    """A folder of the filer's is a bucket."""
    try:
        request = Request(f"http://127.0.0.1:{PORTS['filer.port']}/buckets/{path}", method=method)
        return build_opener(ProxyHandler({})).open(request, timeout=10).status // 100 == 2
    except OSError:
        return False


def back_up(_):
    said = cluster.freshet("backup", "--to", "s3://backups/nightly", "--key-file", str(key), "--keep", "1")
    return re.search(r"It is in s3://(\S+)", said)[1]


cluster = Cluster("--sources", "s")
cluster.connect().execute("CREATE TABLE s.t (id int PRIMARY KEY); INSERT INTO s.t SELECT generate_series(1, 1000)")
assert until(lambda: filer("POST", "backups/"), 60), "SeaweedFS did not start"
for _ in range(3):
    with ThreadPoolExecutor(3) as pool:
        taken = sorted(pool.map(back_up, range(3)))
    left = [each for each in taken if filer("GET", f"{each}/SHA256SUMS.enc")]
    if taken[-1] not in left:
        verdict(False, f"{len(left)} of three backups are left, and not the latest")
verdict(True, "the latest backup was left each time")
