"""A SeaweedFS of the script's own, with the bucket `backups`. Commands that are run afterwards reach it, and no other."""

import base64
import json
import os
import subprocess
from urllib.request import ProxyHandler, Request, build_opener

from harness import PORT, SCRATCH, _cleanups, until

NAMES = "s3.port filer.port master.port master.port.grpc volume.port volume.port.grpc filer.port.grpc s3.port.grpc"
PORTS = {name: PORT + 1020 + n for n, name in enumerate(NAMES.split())}


class Bucket:
    def __init__(self):
        self.dir, self.key = SCRATCH / "bucket", SCRATCH / "key"
        self.dir.mkdir()
        self.key.write_bytes(base64.b64encode(os.urandom(32)))
        login = {"name": "test", "credentials": [{"accessKey": "key", "secretKey": "secret"}], "actions": ["Admin"]}
        (self.dir / "s3.json").write_text(json.dumps({"identities": [login]}))
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{PORTS['s3.port']}",
            AWS_REGION="us-east-1",
            AWS_ACCESS_KEY_ID="key",
            AWS_SECRET_ACCESS_KEY="secret",
            AWS_EC2_METADATA_DISABLED="true",
        )
        self.start()
        _cleanups.append(lambda: self.process.kill())

    def start(self):
        options = f"server -dir={self.dir} -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=64"
        options += f" -volume.max=64 -s3 -s3.port.iceberg=0 -s3.config={self.dir}/s3.json"
        command = [
            os.environ.get("FRESHET_WEED", "weed"),
            *options.split(),
            *(f"-{name}={port}" for name, port in PORTS.items()),
        ]
        self.process = subprocess.Popen(command, cwd=self.dir, stderr=subprocess.DEVNULL)
        assert until(lambda: self._filer("GET", "backups/") or self._filer("POST", "backups/"), 120), (
            "SeaweedFS did not start"
        )

    def is_whole(self, url):
        return self._filer("GET", url.removeprefix("s3://") + "/SHA256SUMS.enc")

    @staticmethod
    def _filer(method, path):
        """A folder of the filer's is a bucket."""
        try:
            request = Request(f"http://127.0.0.1:{PORTS['filer.port']}/buckets/{path}", method=method)
            return build_opener(ProxyHandler({})).open(request, timeout=10).status // 100 == 2
        except OSError:
            return False
