"""Two kinds of bad token get status 500 and a stack trace in the log, and a good one gets 401 while the issuer's keys are out of reach.

Promise (docs/operations/security.md): "A token needs an exp ... A bad one gets status 401 and 28000", and without keys "requests get 503".
Steps: a mock issuer describes itself, but its keys give 503. A good token is sent six times. Then the keys come back, and tokens are sent whose
`exp` is null, and whose header is the JSON value null. The control is a good token, and one with no `exp`.
Expected: 503 six times, and then 401 twice. Got: 503 twice and 401 four times, on which the JavaScript package drops its rows; then 500 XX000 twice.
Cause (the traces were seen): Issuer.check lets an IllegalStateException and a NullPointerException through. It takes every
RateLimitReachedException for an unknown key, also when it has no keys at all.
"""

import base64
import hashlib
import http.client
import http.server
import json
import random
import threading
import time

from harness import PORT, Cluster, until, verdict

ISSUER = f"http://127.0.0.1:{PORT + 1050}"


def encoded(data):
    return (
        base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode()).rstrip(b"=").decode()
    )


chance = random.Random(1)


def prime():
    while True:
        n = chance.getrandbits(1024) | 3 << 1022 | 1
        if (n - 1) % 65537 and all(pow(a, n - 1, n) == 1 for a in (2, 3, 5, 7)):
            return n


p, q = prime(), prime()
KEY = {"kty": "RSA", "kid": "k", "n": encoded((p * q).to_bytes(256)), "e": "AQAB"}
has_keys = False


HEADER = {"alg": "RS256", "kid": "k"}


def token(header=HEADER, **claims):
    body = f"{encoded(header)}.{encoded({'iss': ISSUER, 'aud': 'boards', **claims})}"
    digest = bytes.fromhex("3031300d060960864801650304020105000420") + hashlib.sha256(body.encode()).digest()
    padded = b"\0\1" + b"\xff" * (253 - len(digest)) + b"\0" + digest
    return f"{body}.{encoded(pow(int.from_bytes(padded), pow(65537, -1, (p - 1) * (q - 1)), p * q).to_bytes(256))}"


class Issuer(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        is_keys = self.path == "/keys"
        self.send_response(503 if is_keys and not has_keys else 200)
        self.end_headers()
        self.wfile.write(
            json.dumps({"keys": [KEY]} if is_keys else {"issuer": ISSUER, "jwks_uri": ISSUER + "/keys"}).encode()
        )

    def log_message(self, *_):
        pass


threading.Thread(target=http.server.HTTPServer(("127.0.0.1", PORT + 1050), Issuer).serve_forever, daemon=True).start()
settings = f"oidc.issuer={ISSUER}", "oidc.audience=boards", "oidc.role=dispatcher"
cluster = Cluster("--sources", "s", "--workers", "1", *(f"--set={each}" for each in settings), memory_mb=4000)
admin = cluster.connect()
admin.execute(
    "CREATE MATERIALIZED VIEW one AS SELECT 1 AS n; CREATE ROLE dispatcher; GRANT SELECT ON one TO dispatcher"
)


def status(bearer):
    link = http.client.HTTPConnection("127.0.0.1", cluster.port + 1, timeout=30)
    link.request("GET", "/views/one", headers={"Authorization": f"Bearer {bearer}"})
    return link.getresponse().status


good = token(exp=int(time.time()) + 600)
without_keys = [status(good) for _ in range(6)]
has_keys = True
assert until(lambda: status(good) == 200, 30) and status(token()) == 401, "the control fails"
bad = [status(token(exp=None)), status(token(header=None, exp=int(time.time()) + 600))]
verdict(
    set(without_keys) == {503} and set(bad) == {401},
    f"a good token without keys got {without_keys}, and bad ones {bad}",
)
